import asyncio

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.gateway.catalog import USERS_PREFIX, Catalog
from draftmark.gateway.ddl import change_catalog
from draftmark.gateway.users import UserRecord, create_credentials
from draftmark.sql.parsing.statements import ChangeGrants, DropUser


def test_large_grants_are_committed_and_unchanged_users_are_not_read_again(etcd):
    names = tuple(f"{index:016}" for index in range(200))

    async def run():
        async with etcd.connect() as coordinator:
            catalog, credentials = Catalog(coordinator, "token"), create_credentials("secret")
            for name in names:
                table, user = TableSchema(name, (), name), UserRecord(name, "restricted", credentials)
                writes = {get_table_key(name): encode_record(table), USERS_PREFIX + name: encode_record(user)}
                await coordinator.commit_transaction({}, writes)
            await change_catalog(catalog, ChangeGrants("GRANT", ("SELECT", "INSERT"), names, names[:100]), 60)
            await catalog.refresh(60)
            assert [len(catalog.users[name].grants) for name in names] == [400] * 100 + [0] * 100
            user, previous = catalog.users[names[0]], await coordinator.read_prefix(USERS_PREFIX)
            await change_catalog(catalog, DropUser(names[1]), 60)
            await catalog.refresh(60)
            assert catalog.users[names[0]] is user and names[1] not in catalog.users
            current = await coordinator.read_recent_prefix(USERS_PREFIX, previous.revision + 1, previous)
            assert current[USERS_PREFIX + names[0]] is previous[USERS_PREFIX + names[0]]

    asyncio.run(run())
