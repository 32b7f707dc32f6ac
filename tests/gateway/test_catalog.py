import asyncio
import threading
from contextlib import nullcontext

import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import get_table_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.catalog import Catalog
from draftmark.gateway.ddl import change_catalog
from draftmark.gateway.users import UserRecord, create_credentials
from draftmark.sql.parsing.statements import AddColumn, CreateTable, CreateUser, DropTable, DropUser, RenameTable

CREATE_TABLE = CreateTable(TableSchema("t", (Column("x", ColumnType.BIGINT),)))


def create_catalogs(coordinator):
    """Neither catalog renews in the background, as on a gateway that is paused between requests."""
    return Catalog(coordinator, "token"), Catalog(coordinator, "token")


def test_recreated_table_is_never_confused_with_the_dropped_one():
    async def run():
        first, second = create_catalogs(MemoryCoordinator())
        await change_catalog(first, CREATE_TABLE, 5)
        dropped = await second.get_table("t", 5)
        await change_catalog(first, DropTable("t"), 5)
        await change_catalog(first, CREATE_TABLE, 5)
        assert (await second.get_table("t", 5)).table_id != dropped.table_id

    asyncio.run(run())


@pytest.mark.parametrize("statement", [DropTable("t"), RenameTable("t", "archive")])
@pytest.mark.parametrize("is_refused", [False, True])
def test_create_waits_for_the_unfinished_statement_that_freed_its_name(statement, is_refused):
    async def wait_for_table(coordinator, exists):
        while (await coordinator.read_entry(get_table_key("t")) is not None) != exists:
            await asyncio.sleep(0)

    async def run():
        coordinator = MemoryCoordinator()
        first, second = create_catalogs(coordinator)
        await change_catalog(first, CREATE_TABLE, 5)
        previous = await second.get_table("t", 5)
        async with asyncio.TaskGroup() as group:
            group.create_task(change_catalog(first, statement, 5))
            await wait_for_table(coordinator, False)
            if is_refused:
                group.create_task(change_catalog(first, CREATE_TABLE, 5))
                await wait_for_table(coordinator, True)
            with pytest.raises(DraftmarkError, match="already exists") if is_refused else nullcontext():
                await change_catalog(Catalog(coordinator, "token"), CREATE_TABLE, 5)
            assert (await second.get_table("t", 5)).table_id != previous.table_id

    asyncio.run(run())


def test_concurrent_changes_are_serialized():
    async def run():
        catalogs = create_catalogs(MemoryCoordinator())
        results = await asyncio.gather(*(change_catalog(c, CREATE_TABLE, 5) for c in catalogs), return_exceptions=True)
        assert [error.code for error in results if error] == [ErrorCode.ALREADY_EXISTS]
        columns = [Column(f"c{index}", ColumnType.TEXT) for index in range(6)]
        await asyncio.gather(*(change_catalog(catalogs[i % 2], AddColumn("t", c), 5) for i, c in enumerate(columns)))
        assert set((await catalogs[0].get_table("t", 5)).columns[1:]) == set(columns)

    asyncio.run(run())


def test_expired_lease_refuses_retryably(monkeypatch):
    async def fail_read(key):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "no quorum")

    async def run():
        coordinator = MemoryCoordinator()
        first, second = create_catalogs(coordinator)
        await change_catalog(first, CREATE_TABLE, 5)
        await second.get_table("t", 5)
        await change_catalog(first, DropTable("t"), 5)
        monkeypatch.setattr(coordinator, "read_majority", fail_read)
        with pytest.raises(DraftmarkError) as error:
            await second.get_table("t", 0.1)
        assert error.value.code is ErrorCode.UNAVAILABLE

    asyncio.run(run())


def test_password_is_not_stored_and_is_revoked_with_its_user():
    async def run():
        coordinator = MemoryCoordinator()
        first, second = create_catalogs(coordinator)
        await second.ensure_lease(5)
        await change_catalog(first, CreateUser("ann", "correct horse"), 5)
        assert all(b"correct horse" not in entry.value for entry in (await coordinator.read_prefix("")).values())
        assert (await second.find_user_by_token("ann:correct horse", 5)).role == "reader"
        for token in ("ann:wrong", "ann:\x00\udcff", "ann"):
            assert await second.find_user_by_token(token, 5) is None
        await change_catalog(first, DropUser("ann"), 5)
        assert await second.find_user_by_token("ann:correct horse", 5) is None

    asyncio.run(run())


def test_without_a_quorum_only_an_unknown_user_is_refused_retryably(monkeypatch):
    async def fail_read(key):
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "no quorum")

    async def run():
        coordinator = MemoryCoordinator()
        catalog = Catalog(coordinator, "token")
        await change_catalog(catalog, CreateUser("ann", "correct horse"), 5)
        await catalog.ensure_lease(5)
        monkeypatch.setattr(coordinator, "read_majority", fail_read)
        monkeypatch.setattr(catalog, "has_lease", lambda: False)
        assert (await catalog.find_user_by_token("token", 0.05)).role == "admin"
        assert (await catalog.find_user_by_token("ann:correct horse", 0.05)).role == "reader"
        assert await catalog.find_user_by_token("another token", 0.05) is None
        with pytest.raises(DraftmarkError) as error:
            await catalog.find_user_by_token("bob:correct horse", 0.05)
        assert error.value.code is ErrorCode.UNAVAILABLE

    asyncio.run(run())


def test_wrong_passwords_block_neither_the_event_loop_nor_another_user(monkeypatch):
    may_finish, verify_password = threading.Event(), UserRecord.verify_password

    def verify_slowly(user, password):
        assert user.name == "ann" or may_finish.wait(20)
        return verify_password(user, password)

    async def run():
        catalog = Catalog(MemoryCoordinator(), "token")
        await change_catalog(catalog, CreateUser("ann", "correct horse"), 5)
        monkeypatch.setattr(UserRecord, "verify_password", verify_slowly)
        attempts = asyncio.gather(*(catalog.find_user_by_token(f"draftmark:{index}", 5) for index in range(3)))
        await asyncio.sleep(0.1)
        assert (await catalog.find_user_by_token("ann:correct horse", 5)).name == "ann"
        may_finish.set()
        assert await attempts == [None] * 3
        with pytest.raises(DraftmarkError, match="at most 1024 characters"):
            await change_catalog(catalog, CreateUser("bob", "\ufdfa" * 100), 5)

    asyncio.run(run())


def test_wrong_passwords_of_many_users_do_not_exclude_another(monkeypatch):
    may_finish, names = threading.Event(), ["ann", "bob", "eve", "ida", "draftmark", "unknown"]

    async def run():
        catalog = Catalog(MemoryCoordinator(), "token")
        await asyncio.gather(*(change_catalog(catalog, CreateUser(name, "right"), 20) for name in names[:4]))
        monkeypatch.setattr(UserRecord, "verify_password", lambda _, text: may_finish.wait(20) and "right" in text)
        monkeypatch.setattr(catalog, "has_lease", lambda: True)
        tokens = [f"{name}:{index}" for name in names[1:] for index in range(300)] + ["ann:wrong", "ann:right"]
        attempts = asyncio.gather(*(catalog.find_user_by_token(token, 5) for token in tokens), return_exceptions=True)
        for _ in range(10):
            await asyncio.sleep(0)
        may_finish.set()
        *failures, user = await attempts
        assert user == catalog.users["ann"]
        assert failures.count(None) <= 4 * 256 + len(names)

    asyncio.run(run())


def test_wrong_passwords_do_not_delay_their_user_at_another_address(monkeypatch):
    may_finish = threading.Event()

    async def run():
        catalog = Catalog(MemoryCoordinator(), "token")
        await change_catalog(catalog, CreateUser("ann", "right"), 20)
        await catalog.refresh(20)
        monkeypatch.setattr(UserRecord, "verify_password", lambda _, text: may_finish.wait(20) and text == "right")
        monkeypatch.setattr(catalog, "has_lease", lambda: True)
        requests = [(f"ann:{index}", 5, "127.0.0.2") for index in range(300)] + [("ann:right", 5, "127.0.0.1")]
        attempts = asyncio.gather(*(catalog.find_user_by_token(*each) for each in requests), return_exceptions=True)
        for _ in range(10):
            await asyncio.sleep(0)
        may_finish.set()
        assert (await attempts)[-1] == catalog.users["ann"]

    asyncio.run(run())


def test_simultaneous_first_sign_ins_of_all_users_are_accepted(monkeypatch):
    credentials = create_credentials("right")
    users = [UserRecord(f"analyst_{index}", "reader", credentials) for index in range(1800)]
    monkeypatch.setattr(UserRecord, "verify_password", lambda _, password: password == "right")

    async def run():
        catalog = Catalog(MemoryCoordinator(), "token")
        catalog.users = {user.name: user for user in users}
        monkeypatch.setattr(catalog, "has_lease", lambda: True)
        attempts = (catalog.find_user_by_token(f"{user.name}:right", 5) for user in users)
        assert await asyncio.gather(*attempts, return_exceptions=True) == users

    asyncio.run(run())
