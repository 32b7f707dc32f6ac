import pytest

from draftmark.client import connect
from draftmark.errors import DraftmarkError
from tests.backup.test_backup_and_restore import create_events, read_ids, run_backup, run_restore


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
    with connect(target_cluster.gateways[0].http_url, "bob:a long phrase") as bob:
        bob.query("ALTER TABLE notes ADD y BIGINT")
        with pytest.raises(DraftmarkError, match="its creator"):
            bob.query("ALTER TABLE events ADD y BIGINT")
