"""The quotas draftmark.max_queries_per_s and draftmark.max_scan_cores."""

import asyncio
import re
import time
from contextlib import ExitStack
from types import SimpleNamespace

import psycopg
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import quotas
from draftmark.gateway.request_settings import QUOTA_NAMES, Quota
from draftmark.node import quota_store
from tests.gateway.session import Session, assert_error, create_name
from tests.gateway.test_user_sessions import connect_user

RATE, CORES = QUOTA_NAMES


@pytest.fixture
def create_user(cluster, session):
    """Return a function that returns the name of a new reader, and its session on each gateway."""

    def create_user():
        session.run_query(f"CREATE USER {(name := create_name())} PASSWORD 'first phrase' ROLE reader")
        return name, [stack.enter_context(Session(each.http_url, f"{name}:first phrase")) for each in cluster.gateways]

    with ExitStack() as stack:
        yield create_user


def test_members_share_the_query_rate_of_a_role_on_all_gateways(cluster, session, create_user):
    (ann, ann_sessions), (bob, bob_sessions), role = create_user(), create_user(), create_name()
    session.run_query(f"CREATE ROLE {role}")
    session.run_query(f"ALTER ROLE {role} SET {RATE} = 0.001")
    session.run_query(f"ALTER ROLE {bob} SET {RATE} = 1000")
    with connect_user(cluster, bob) as connection:
        session.run_query(f"GRANT {role} TO {ann}, {bob}")
        ann_sessions[0].run_query("SELECT 1")
        for each in (*ann_sessions, *bob_sessions):
            assert_error(each.post_query("SELECT 1"), 429, "overloaded", f'{RATE} = 0.001 of "{role}"')
        assert connection.execute(f"SHOW {RATE}").fetchall() == [("1000",)]
        connection.execute("RESET ALL")
        with pytest.raises(psycopg.errors.InsufficientResources, match=RATE):
            connection.execute("SELECT COUNT(*) FROM draftmark_queries")
        session.run_query(f"REVOKE {role} FROM {bob}")
        connection.execute("SET draftmark.answer_columns = off")
        assert connection.execute("SELECT DISTINCT error FROM draftmark_queries").fetchall() == [("overloaded",)]
    session.run_query(f"ALTER ROLE {role} RESET {RATE}")
    ann_sessions[1].run_query("SELECT 1")


def test_user_cannot_change_its_quotas(cluster, session, create_user):
    user, (user_session, *_) = create_user()
    session.run_query(f"ALTER ROLE {user} SET {CORES} = 2")
    for name in QUOTA_NAMES:
        for sql in (f"ALTER ROLE {user} SET {name} = 9", f"ALTER ROLE {user} RESET {name}"):
            assert_error(user_session.post_query(sql), 403, "forbidden")
        assert_error(user_session.post_query("SELECT 1", **{name.split(".")[1]: 9}), 400, "invalid_request")
        with pytest.raises(psycopg.OperationalError, match="permission denied to set"):
            psycopg.connect(
                cluster.gateways[0].postgres_url, user=user, password="first phrase", options=f"-c {name}=9"
            )
        with connect_user(cluster, user) as connection:
            for sql in (f"SET {name} = 9", f"SET LOCAL {name.upper()} = 9", f"RESET {name}"):
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    connection.execute(sql)
            assert connection.execute(f"SHOW {CORES}").fetchall() == [("2",)]
    for value in ("0", "-1", "'nan'", "'inf'", "1e7", "''", "many"):
        assert_error(session.post_query(f"ALTER ROLE {user} SET {RATE} = {value}"), 400, "invalid_request", RATE)


def read_cache_hits(session):
    return re.findall(r"^draftmark_result_cache_hits_total.* (\S+)$", session.get("/metrics").text, re.MULTILINE)[0]


def test_exhausted_scan_quota_refuses_scans_but_not_models_or_other_users(session, create_user, shipments_table):
    user, user_sessions = create_user()
    session.run_query(f"ALTER ROLE {user} SET {CORES} = 0.001")
    scan = f"SELECT lane, percentile_cont(0.5) WITHIN GROUP (ORDER BY cost) FROM {shipments_table} GROUP BY 1"
    estimate = f"SELECT AVG(cost) FROM {shipments_table} WHERE weight > 99"
    for each in user_sessions:
        # Each scan costs over 10 ms, which the quota repays in over 10 s.
        responses = [each.post_query(scan, mode="exact", timeout_ms=5000) for _ in range(3)]
        assert_error(responses[-1], 429, "overloaded", f'{CORES} = 0.001 of "{user}"')
        export = each.post_query(f"SELECT cost FROM {shipments_table}", timeout_ms=2000)
        assert_error(export, 429, "overloaded", CORES)
        cache_hits = read_cache_hits(each)
        for _ in range(3):
            answer = each.run_query(estimate, max_error=0, timeout_ms=2000)
            assert (answer["rows_scanned"], answer["max_error_met"]) == (0, False)
        assert read_cache_hits(each) == cache_hits, "other users would get the unrefined answer"
    expected_rows = session.run_query(scan + " ORDER BY 1", mode="exact")["rows"]
    session.run_query(f"ALTER ROLE {user} SET {CORES} = 1")
    assert user_sessions[0].run_query(scan + " ORDER BY 1", mode="exact")["rows"] == expected_rows


class FakeNodes:
    """Three nodes and their clock. An address without a store does not answer."""

    def __init__(self, monkeypatch):
        self.now, self.stores, self.sends = 1000.0, {name: quota_store.QuotaStore() for name in "abc"}, []
        monkeypatch.setattr(quotas, "list_first_shard_addresses", lambda context: list("abc"))
        for module in (quotas, quota_store):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: self.now))

    def create_enforcer(self):
        return quotas.QuotaEnforcer(SimpleNamespace(rpc_client=self))

    async def call(self, address, method, request, timeout_s):
        while self.sends:
            receiver, sent = self.sends.pop()
            if receiver in self.stores:
                await self.stores[receiver].take_tokens(sent)
        if address not in self.stores:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "no answer")
        return await self.stores[address].take_tokens(request)

    def send(self, address, method, request):
        self.sends.append((address, request))


async def is_admitted(enforcer, *user_quotas):
    try:
        return await enforcer.run_query(user_quotas, asyncio.sleep, 0, True)
    except DraftmarkError:
        return False


@pytest.mark.parametrize(("rate", "failed_nodes"), [(2, ""), (200, ""), (200, "ab")])
def test_twenty_gateways_admit_the_rate_and_one_burst(monkeypatch, rate, failed_nodes):
    async def count_admitted():
        enforcers, count = [nodes.create_enforcer() for _ in range(20)], 0
        for index in range(10_000):
            nodes.now += 0.001
            for name in failed_nodes if index == 5000 else ():
                del nodes.stores[name]
            count += await is_admitted(enforcers[index % 20], Quota(b"1", "ann", RATE, rate))
        return count

    nodes = FakeNodes(monkeypatch)
    assert 10 * rate <= asyncio.run(count_admitted()) <= 11 * rate


def test_without_nodes_each_gateway_enforces_the_quota_and_a_refusal_costs_nothing(monkeypatch):
    async def list_outcomes():
        enforcer, own, shared = nodes.create_enforcer(), Quota(b"1", "ann", RATE, 2), Quota(b"2", "staff", RATE, 1)
        return [await is_admitted(enforcer, *each) for each in ([own, shared], [own, shared], [own], [own])]

    nodes = FakeNodes(monkeypatch)
    nodes.stores.clear()
    assert asyncio.run(list_outcomes()) == [True, False, True, False]


def test_subscans_in_progress_are_limited_and_a_cancelled_one_frees_its_slot(monkeypatch):
    async def run_subscans():
        scan_quotas = quotas.get_scan_quotas()

        async def hold_subscan(deadline):
            async with scan_quotas.hold_subscan(deadline, needs_slot=True):
                started.put_nowait(None)
                await asyncio.Event().wait()

        started = asyncio.Queue()
        tasks = [asyncio.create_task(hold_subscan(time.monotonic() + 1e6)) for _ in range(3)]
        await started.get(), await started.get()
        with pytest.raises(DraftmarkError, match=CORES):
            await hold_subscan(nodes.now + 0.01)
        assert started.empty()
        tasks[0].cancel()
        await started.get()

    nodes = FakeNodes(monkeypatch)
    asyncio.run(nodes.create_enforcer().run_query([Quota(b"1", "ann", CORES, 1.5)], run_subscans))
