"""A restored role has only the members that the restore brings back."""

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
