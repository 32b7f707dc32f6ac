"""Generated columns in backups."""

import pytest

from draftmark.ingest.writer import BatchWriter
from draftmark.node import backup_service
from tests.backup.harness import run_operator
from tests.views.harness import wait_until


def test_restored_table_computes_its_generated_columns(tmp_path):
    async def scenario(operator):
        run_sql, sql = operator.run_sql, "SELECT COUNT(*) FILTER (WHERE label = route || '!') FROM events"
        await operator.write_backup()
        await run_sql("ALTER TABLE events ADD label TEXT GENERATED ALWAYS AS (lane || '!') STORED")
        await run_sql("ALTER TABLE events RENAME lane TO route")
        await operator.write_backup()
        await run_sql("DROP TABLE events")
        await operator.restore_backup()
        assert (await wait_until(lambda: run_sql(sql))).table[0][0].as_py() == 1000
        assert (await run_sql("DELETE FROM events WHERE label LIKE '%!'")).command == "DELETE 1000"

    run_operator(tmp_path, scenario)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_restore_stores_no_generated_value_unless_an_earlier_release_has_started_it(tmp_path, monkeypatch, is_resumed):
    async def write_and_record(writer, schema, rows, *arguments):
        result = await write_batch(writer, schema, rows, *arguments)
        stored_counts.append(rows.num_rows - rows["label"].null_count)
        return result

    async def scenario(operator):
        await operator.run_sql("ALTER TABLE events ADD label TEXT GENERATED ALWAYS AS (lane || '!') STORED")
        await operator.write_backup()
        await operator.run_sql("DROP TABLE events")
        if is_resumed:
            with monkeypatch.context() as patch:
                patch.setattr(backup_service, "clear_generated_values", lambda _, rows: rows)
                await operator.interrupt_restore()
        monkeypatch.setattr(BatchWriter, "write_batch", write_and_record)
        await operator.restore_backup()
        assert stored_counts and sum(stored_counts) == 1000 * is_resumed
        assert (await wait_until(lambda: operator.run_sql("SELECT COUNT(label) FROM events"))).table[0][
            0
        ].as_py() == 1000

    write_batch, stored_counts = BatchWriter.write_batch, []
    run_operator(tmp_path, scenario)
