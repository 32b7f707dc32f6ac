import pytest

from draftmark.client import connect
from draftmark.errors import DraftmarkError
from tests.backup.test_backup_and_restore import create_events, read_ids, run_backup, run_restore
from tests.gateway.session import Session, assert_error


def test_roles_and_owners_are_restored(source_cluster, target_cluster, source, target, tmp_path):
    create_events(source, 100)
    for sql in (
        "CREATE USER ann PASSWORD 'a long phrase' ROLE restricted",
        "CREATE USER bob PASSWORD 'a long phrase' ROLE writer",
        "CREATE ROLE analysts",
        "CREATE ROLE staff",
        "GRANT SELECT ON events TO staff",
        "GRANT staff TO analysts",
        "GRANT analysts TO ann",
        "ALTER ROLE staff SET draftmark.confidence = 0.99",
        "ALTER ROLE staff SET draftmark.max_scan_cores = 4",
        "CREATE USER eve PASSWORD 'a long phrase' ROLE reader",
        "ALTER ROLE eve SET draftmark.max_queries_per_s = 0.001",
        "CREATE VIEW logged_users AS SELECT DISTINCT user_name FROM draftmark_queries",
    ):
        source.query(sql)
    with connect(source_cluster.gateways[0].http_url, "bob:a long phrase") as bob:
        bob.query("CREATE TABLE notes (x BIGINT)")
    run_backup(source_cluster, tmp_path)
    run_restore(target_cluster, tmp_path)
    assert target.query("SHOW ROLES").table == source.query("SHOW ROLES").table
    with connect(target_cluster.gateways[0].http_url, "ann:a long phrase") as ann:
        assert read_ids(ann, "events") == list(range(100))
        assert ann.query("SELECT COUNT(*) FROM events").confidence == 0.99
        assert ann.query("SELECT * FROM logged_users").table["user_name"].to_pylist() == ["ann"]
    with Session(target_cluster.gateways[0].http_url, "eve:a long phrase") as eve:
        eve.run_query("SELECT 1")
        assert_error(eve.post_query("SELECT 1"), 429, "overloaded", "draftmark.max_queries_per_s")
    with connect(target_cluster.gateways[0].http_url, "bob:a long phrase") as bob:
        bob.query("ALTER TABLE notes ADD y BIGINT")
        with pytest.raises(DraftmarkError, match="its creator"):
            bob.query("ALTER TABLE events ADD y BIGINT")
