"""A table's replacement counts as that table for the destination of its backup."""

from tests.backup.harness import run_operator


def test_destination_is_updated_after_the_only_table_is_replaced(tmp_path):
    async def scenario(operator):
        for replacement_count in (1, 2):
            await operator.write_backup()
            for _ in range(replacement_count):
                await operator.run_sql("CREATE TABLE staged (LIKE events INCLUDING ALL)")
                await operator.run_sql("INSERT INTO staged VALUES ('a', 1)")
                await operator.run_sql("ALTER TABLE events SET (replace_with = 'staged')")
        assert (await operator.write_backup()).row_count == 1

    run_operator(tmp_path, scenario)
