"""Generated columns in backups."""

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
