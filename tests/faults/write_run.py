"""Statements, transactions, cancellations and retries under faults. docs/fault-testing.md has the rules.

A round runs each scenario on new tables, once for each of its variants. A scenario is a generator that prepares its
tables, writes during the round's fault, and reads them once any delayed message has arrived.
"""

import asyncio
import contextlib
import itertools
import signal
import uuid
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.local_cluster import LocalCluster, open_local_cluster
from tests.faults.write_checker import Operation, check_operations
from tests.faults.write_client import PROTOCOLS, SQL_PROTOCOLS, Write, WriteClient, create_insert, format_insert

FAULTS = ("none", "cut-gateway", "pause-gateway", "pause-node", "kill-gateway")
_COLUMNS = {
    "plain": "(id BIGINT, value BIGINT) WITH (group_columns = 'id', placement = 'key')",
    "generated": "(id BIGINT, value BIGINT, total BIGINT GENERATED ALWAYS AS (id + value) STORED)",
    "keyed": "(id BIGINT PRIMARY KEY, value BIGINT)",
}
_ROW_COUNT = 12  # Enough for every shard.
_FAULT_DELAY_S = 0.03


def _create_table(client: WriteClient, table_kind: str, suffix: str = "") -> str:
    client.run_statement(f"CREATE TABLE IF NOT EXISTS {client.name}{suffix} {_COLUMNS[table_kind]}")
    return client.name + suffix


def _create_rows(value: int, first_id: int = 0) -> list[tuple[int, int]]:
    return [(first_id + index, value) for index in range(_ROW_COUNT)]


def _record_insert(client: WriteClient, table: str, table_kind: str, rows: list, counts: tuple[int, int]) -> None:
    client.record(table, "upsert" if table_kind == "keyed" else "insert", rows, *counts)


def _store_rows(client: WriteClient, table: str, table_kind: str, rows: list, protocol: str = "batch") -> None:
    _record_insert(client, table, table_kind, rows, client.complete_write(create_insert(protocol, table, rows)))


def _read_tables(client: WriteClient, *tables: str) -> None:
    for table in tables:
        client.record(table, "read", client.read_rows(table))


def retry_insert(client: WriteClient, table_kind: str, protocol: str) -> Iterator[None]:
    table, rows = _create_table(client, table_kind), _create_rows(1)
    yield
    write = create_insert(protocol, table, rows)
    counts = client.complete_write(write, client.interrupt_write(write))
    assert counts[0], "the retry of constant rows was refused"
    _record_insert(client, table, table_kind, rows, counts)
    yield
    _read_tables(client, table)


def retry_incremental_insert(client: WriteClient, table_kind: str, protocol: str) -> Iterator[None]:
    """Any stored row makes the query empty. A transaction has a second table, whose rows do not change."""
    table, other, rows = _create_table(client, table_kind), _create_table(client, "plain", "_other"), _create_rows(1)
    source = f"SELECT n, 1 FROM generate_series(0, {_ROW_COUNT - 1}) n WHERE (SELECT COUNT(*) FROM {table}) = 0"
    sql, is_transaction = f"INSERT INTO {table} (id, value) {source}", protocol.startswith("postgres")
    sql = f"BEGIN; {sql}; {format_insert(other, rows)}; COMMIT" if is_transaction else sql
    yield
    write = Write(protocol, sql, key=uuid.uuid4().hex)
    first_outcome = client.interrupt_write(write, "none" if protocol == "postgres-key" else None)
    counts = client.complete_write(write, first_outcome)
    _record_insert(client, table, table_kind, rows, counts)
    client.record(other, "insert", rows if is_transaction else [], *counts)
    yield
    _read_tables(client, table, other)


def override_abandoned_insert(client: WriteClient, table_kind: str, protocol: str) -> Iterator[None]:
    table = _create_table(client, table_kind)
    _store_rows(client, table, table_kind, _create_rows(0))
    yield
    outcome = client.interrupt_write(create_insert(protocol, table, _create_rows(1)))
    _record_insert(client, table, table_kind, _create_rows(1), (int(outcome == "acknowledged"), 1))
    if table_kind == "keyed":
        _store_rows(client, table, table_kind, _create_rows(2), client.random.choice(PROTOCOLS))
    else:
        client.run_statement(client.random.choice((f"TRUNCATE {table}", f"DELETE FROM {table} WHERE id >= 0")))
        client.record(table, "delete", None)
    yield
    _read_tables(client, table)


def insert_after_abandoned_deletion(client: WriteClient, table_kind: str, protocol: str) -> Iterator[None]:
    table = _create_table(client, table_kind)
    _store_rows(client, table, table_kind, _create_rows(0))
    yield
    sql = client.random.choice((f"TRUNCATE {table}", f"DELETE FROM {table} WHERE id >= 0"))
    outcome = client.interrupt_write(Write(protocol, sql, key=uuid.uuid4().hex))
    client.record(table, "delete", None, int(outcome == "acknowledged"))
    _store_rows(client, table, table_kind, _create_rows(1, _ROW_COUNT // 2))
    yield
    _read_tables(client, table)


def move_rows(client: WriteClient, table_kind: str, protocol: str) -> Iterator[None]:
    """Each row stays in at least one table. With a key, which has other rows, the commit of the INSERT fails."""
    staging, archive = _create_table(client, "plain", "_staging"), _create_table(client, table_kind)
    client.complete_write(create_insert("batch", staging, rows := _create_rows(1)))
    client.complete_write(used := create_insert("batch", archive, [(-1, 0)]))
    yield
    sql = f"INSERT INTO {archive} (id, value) SELECT * FROM {staging}; TRUNCATE {staging}"
    write = Write(protocol, sql, key=used.key)
    send_write = client.interrupt_write if protocol == "postgres" else client.complete_write
    send_write(write)
    client.record(client.name, "insert", [(-1, 0), *rows], 1, 2)
    yield
    client.record(client.name, "read", client.read_rows(staging) + client.read_rows(archive))


def insert_during_replacement(client: WriteClient, table_kind: str, protocol: str) -> Iterator[None]:
    table, successor = _create_table(client, table_kind), _create_table(client, table_kind, "_next")
    client.complete_write(create_insert("batch", table, _create_rows(0)))
    client.complete_write(create_insert("batch", successor, rows := _create_rows(1, 100)))
    client.record(table, "insert", rows)
    sql = f"ALTER TABLE {table} SET (replace_with = '{successor}')"
    yield
    with ThreadPoolExecutor(1) as executor:
        replacement = executor.submit(client.run_statement, sql, is_done_without_table=True)
        while not replacement.done() and sorted(client.read_rows(table)) != rows:
            pass
        write = create_insert(protocol, table, _create_rows(2))
        _record_insert(
            client, table, table_kind, write.rows, client.complete_write(write, client.interrupt_write(write))
        )
        replacement.result()
    yield
    _read_tables(client, table)


Scenario = Callable[[WriteClient, str, str], Iterator[None]]
SCENARIOS: dict[Scenario, Sequence[str]] = {
    retry_insert: PROTOCOLS,
    retry_incremental_insert: SQL_PROTOCOLS,
    override_abandoned_insert: PROTOCOLS,
    insert_after_abandoned_deletion: ("http-key", "postgres"),
    move_rows: ("postgres-key", "postgres"),
    insert_during_replacement: ("batch", "postgres"),
}


@contextlib.asynccontextmanager
async def _inject_fault(cluster: LocalCluster, fault: str) -> AsyncIterator[None]:
    """A kill or a node's pause begins just after the first attempts were sent, and the other faults before."""
    name = "node-1" if fault == "pause-node" else "gateway-0"
    signal_number = {"pause-gateway": signal.SIGSTOP, "pause-node": signal.SIGSTOP, "kill-gateway": signal.SIGKILL}
    links = [(name, node) for node in cluster.list_names("node")] if fault == "cut-gateway" else []
    with cluster.cut_links(links):
        await asyncio.sleep(0.2)  # Each process polls its conditions.
        if fault in signal_number:
            delay_s = 0 if fault == "pause-gateway" else _FAULT_DELAY_S
            asyncio.get_running_loop().call_later(delay_s, cluster.send_signal, [name], signal_number[fault])
            await asyncio.sleep(0.001)
        try:
            yield
        finally:
            if fault.startswith("pause"):
                cluster.send_signal([name], signal.SIGCONT)
    if fault == "kill-gateway":
        await cluster.start_process(name)


def _flush_faulty_gateway(client: WriteClient) -> None:
    """A gateway sends its rows to a shard in order, so every delayed write has arrived once this one is stored."""
    write = create_insert("batch", _create_table(client, "keyed"), _create_rows(0))
    for _ in range(2):  # A delayed batch sends its rows only once it has opened its record.
        write = write._replace(key=uuid.uuid4().hex)
        assert any(client.interrupt_write(write, "none") == "acknowledged" for _ in range(600))


async def _run_round(
    cluster: LocalCluster, round_index: int, fault: str, scenarios: Sequence[Scenario], seed: int
) -> list[WriteClient]:
    variants = [(scenario, protocol) for scenario in scenarios for protocol in SCENARIOS[scenario]]
    table_kinds = itertools.islice(itertools.cycle(_COLUMNS), seed + round_index, None)
    cluster_file, loop = cluster.read_cluster_file(), asyncio.get_running_loop()
    with ThreadPoolExecutor(len(variants)) as executor, contextlib.ExitStack() as stack:

        def open_client(scenario_name: str, name: str) -> WriteClient:
            return stack.enter_context(contextlib.closing(WriteClient(cluster_file, scenario_name, name, seed)))

        async def advance_scenarios() -> None:
            await asyncio.gather(*(loop.run_in_executor(executor, next, each, None) for each in generators))

        clients, generators = [], []
        for index, ((scenario, protocol), table_kind) in enumerate(zip(variants, table_kinds, strict=False)):
            clients.append(open_client(scenario.__name__, f"{table_kind}_{round_index}_{index}"))
            generators.append(scenario(clients[-1], table_kind, protocol))
        await advance_scenarios()
        await asyncio.to_thread(_flush_faulty_gateway, open_client("flush", "flush"))  # It now needs only the shards.
        async with _inject_fault(cluster, fault):
            await advance_scenarios()
        await asyncio.to_thread(_flush_faulty_gateway, open_client("flush", "flush"))
        await advance_scenarios()
    return clients


async def run_write_test(
    output_directory: Path,
    seed: int,
    faults: Sequence[str] = FAULTS,
    scenarios: Sequence[Scenario] = tuple(SCENARIOS),
    planted_bug: str | None = None,
) -> tuple[dict[str, list[str]], Counter[str]]:
    """Return the violations by scenario, and the number of attempts with each outcome.

    With `planted_bug`, the run ends after the first round that has a violation.
    """
    operations: list[Operation] = []
    outcome_counts: Counter[str] = Counter()
    async with open_local_cluster(output_directory, 3, 2, "embedded", planted_bug, has_conditions=True) as cluster:
        for round_index, fault in enumerate(faults):
            for client in await _run_round(cluster, round_index, fault, scenarios, seed):
                operations += client.operations
                outcome_counts.update(client.outcomes)
            if planted_bug and check_operations(operations):
                break
    return check_operations(operations), outcome_counts
