"""pandas, and the statements of dbt, against a running cluster."""

import pandas as pd
import psycopg
import pytest
import sqlalchemy


def test_pandas_writes_and_reads_tables_and_views(cluster):
    url = cluster.gateways[0].postgres_url.replace("postgresql://", "postgresql+psycopg://")
    engine = sqlalchemy.create_engine(url, connect_args={"options": "-c draftmark.answer_columns=off"})
    frame = pd.DataFrame(
        {
            "id": range(300),
            "Lane name": ["O'Hare", "back\\slash", None] * 100,
            "cost": [0.1, float("nan"), -1e300] * 100,
            "is_late": [True, False] * 150,
            "seen": pd.date_range("2027-01-01", periods=300, freq="h", unit="us"),
            "seen_utc": pd.date_range("2027-01-01", periods=300, freq="s", tz="UTC", unit="us"),
        }
    )
    frame[:100].to_sql("frames", engine, index=False)
    frame[100:].to_sql("frames", engine, index=False, if_exists="append", method="multi", chunksize=70)
    with engine.begin() as connection:
        connection.exec_driver_sql("CREATE VIEW all_frames AS SELECT * FROM frames")
    for name in ("frames", "all_frames"):
        actual = pd.read_sql_table(name, engine).sort_values("id", ignore_index=True)
        pd.testing.assert_frame_equal(actual, frame, check_dtype=False)
    assert "all_frames" in sqlalchemy.inspect(engine).get_view_names()
    with engine.begin() as connection:
        connection.exec_driver_sql("DROP VIEW all_frames")
    frame[:5].to_sql("frames", engine.execution_options(isolation_level="AUTOCOMMIT"), index=False, if_exists="replace")
    assert len(pd.read_sql_table("frames", engine)) == 5
    engine.dispose()


def test_statements_of_dbt(cluster):
    """dbt builds a model under another name, swaps the names, and reads the dependencies of views."""
    dependencies = """
        SELECT dependent.relname, referenced.relname FROM pg_class dependent
        JOIN pg_depend own ON own.refobjid = dependent.oid AND own.classid = 'pg_rewrite'::regclass
        AND own.deptype = 'i'
        JOIN pg_depend input ON input.objid = own.objid AND input.refobjid != own.refobjid
        JOIN pg_class referenced ON referenced.oid = input.refobjid WHERE dependent.relname = 'model_view'"""
    with psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True, application_name="dbt") as connection:
        for kind, name, query in (
            ("table", "model", "select 1 as n"),
            ("view", "model_view", "select * from d.public.model"),
        ):
            connection.execute("BEGIN")
            connection.execute(f'/* {{"app": "dbt"}} */ create {kind} "d"."public"."{name}__dbt_tmp" as ({query});')
            connection.execute(f'alter table "d"."public"."{name}__dbt_tmp" rename to "{name}"')
            connection.execute("COMMIT")
        assert connection.execute(dependencies).fetchall() == [("model_view", "model")]
        assert connection.execute("select count(*), count(*) != 0 from model_view").fetchall() == [(1, True)]
        for sql in ("drop table d.public.model cascade", "truncate d.public.model", "delete from d.public.model"):
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="cross-database"):
                connection.execute(sql)
        connection.execute(f'drop table if exists "{connection.info.dbname}"."public"."model" cascade')
        assert connection.execute(dependencies).fetchall() == []
