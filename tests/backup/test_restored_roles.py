"""A restored role has only the members that the restore brings back."""

from draftmark.storage.backup_location import BackupLocation
from tests.backup.harness import run_operator


def test_members_of_a_dropped_role_do_not_regain_it(tmp_path):
    async def scenario(operator):
        run_sql = operator.run_sql
        await run_sql("CREATE ROLE operators ROLE admin")
        for name in ("earlier", "later", "restored"):
            await run_sql(f"CREATE USER {name} PASSWORD 'a long phrase' ROLE restricted")
        await run_sql("GRANT operators TO earlier, restored")
        await operator.write_backup()
        for sql in ("GRANT operators TO later", "DROP ROLE operators", "DROP USER restored", "DROP TABLE events"):
            await run_sql(sql)
        await operator.restore_backup()
        assert (await run_sql("SHOW ROLES")).table["members"].to_pylist() == ["restored"]

    run_operator(tmp_path, scenario)


def test_restored_user_does_not_regain_a_role_that_only_the_target_has(tmp_path):
    async def scenario(operator):
        run_sql, first_location = operator.run_sql, operator.location
        await run_sql("CREATE ROLE operators ROLE admin")
        await operator.write_backup()
        await run_sql("CREATE USER later PASSWORD 'a long phrase' ROLE restricted")
        for sql in ("GRANT operators TO later", "DROP ROLE operators", "DROP TABLE events"):
            await run_sql(sql)
        operator.location = second_location = BackupLocation.from_text(str(tmp_path / "second"))
        await operator.write_backup()
        await run_sql("DROP USER later")
        for location in (first_location, second_location):
            operator.location = location
            await operator.restore_backup()
        assert "later" in operator.restorer._catalog.users
        assert not any((await run_sql("SHOW ROLES")).table["members"].to_pylist())

    run_operator(tmp_path, scenario)
