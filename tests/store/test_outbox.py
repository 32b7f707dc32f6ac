import asyncio

from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column
from draftmark.ingest.outbox import MAX_SHARED_COMMAND_BYTES, EntryWindow, ShardOutbox
from draftmark.storage.commands import AppendRows, encode_entry
from tests.store.helpers import SCHEMA


def test_entry_limit_counts_the_schema_of_each_command():
    async def take_entry():
        columns = tuple(Column(f"c{index:060}", ColumnType.BIGINT) for index in range(250))
        command = AppendRows(replace(SCHEMA, columns=SCHEMA.columns[:6] + columns), [], [])
        outbox = ShardOutbox(0, None, EntryWindow())
        for _ in range(4000):
            outbox.submit_rows(command, lambda: command)
        return encode_entry([item.command for item in outbox._take_commands()])

    assert 1 << 20 < len(asyncio.run(take_entry())) <= MAX_SHARED_COMMAND_BYTES
