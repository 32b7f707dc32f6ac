"""Each archive here is the directory of a cluster that a released version wrote; see snapshot.py."""

import json
import shutil
import tarfile
import time
from itertools import chain
from pathlib import Path

import pytest

from draftmark.cluster import read_cluster_file, start_cluster, stop_cluster
from draftmark.cluster.credentials import create_secret_file
from draftmark.cluster.processes import allocate_ports
from tests.cluster.commands import run_command
from tests.gateway.session import Session, assert_error
from tests.upgrade.snapshot import (
    CRASH_QUERY,
    CRASH_TABLE_NAME,
    EXPECTATIONS_FILE_NAME,
    PASSWORD,
    REPLAYED_BATCH,
    TABLE_OPTIONS,
    generate_columns,
    poll_until,
)

ARCHIVE_PATHS = sorted(Path(__file__).parent.glob("*.tar.xz"))
RETRAINING_TIMEOUT_S = 120
MAX_MEDIAN_ERROR = 0.05  # Of cells with a true value of at least 100. Wide intervals alone would cover anything.


def extract_cluster(archive_path, directory):
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    for name in ("secret", "token"):
        create_secret_file(directory / name)
    layout = json.loads((directory / "layout.json").read_text())
    if layout["coordinator"] == "embedded":  # The other processes move by themselves if their ports are taken.
        layout["coordinators"]["coordinator-0"] = allocate_ports(1)
    (directory / "layout.json").write_text(json.dumps(layout))
    return json.loads((directory / EXPECTATIONS_FILE_NAME).read_text())


def run_model_query(session, sql):
    """Retry while the cluster retrains the models of an older format."""
    deadline = time.monotonic() + RETRAINING_TIMEOUT_S
    while "being rebuilt" in session.post_query(sql, mode="model").text and time.monotonic() < deadline:
        time.sleep(0.2)
    return session.run_query(sql, mode="model")


def check_exact_answers(session, expected_rows, **options):
    for sql, rows in expected_rows.items():
        answer = session.run_query(sql, mode="exact", **options)
        expected_cells = [pytest.approx(cell, rel=1e-12) if isinstance(cell, float) else cell for cell in chain(*rows)]
        cells = [cell for row in answer["rows"] for cell in row[: answer.get("may_be_empty_index")]]
        assert cells == expected_cells, sql


def check_model_answers(session, expected_rows):
    outcomes, errors = [], []
    for sql, rows in expected_rows.items():
        estimates = {row[0]: row for row in run_model_query(session, sql)["rows"]}
        for row in rows:
            for index in range(1, len(row), 3):
                if (truth := row[index]) is not None:
                    value, low, high = estimates[row[0]][index : index + 3]
                    tolerance = 1e-9 * abs(truth)
                    is_covered = (low is None or low <= truth + tolerance) and (
                        high is None or truth - tolerance <= high
                    )
                    if "WHERE TRUE" in sql and "SELECT lane" in sql:
                        assert is_covered and value == pytest.approx(truth, rel=1e-9), (sql, row)
                    outcomes.append(is_covered)
                    errors += [abs((value or 0) / truth - 1)] if abs(truth) >= 100 else []
    median_error = sorted(errors)[len(errors) // 2]
    print(f"{sum(outcomes)} of {len(outcomes)} intervals hold the true value; the median error is {median_error:.2%}")
    assert sum(outcomes) >= 0.95 * len(outcomes) and median_error <= MAX_MEDIAN_ERROR


def check_catalog(url, session, table_names):
    assert {table["name"] for table in session.get("/v1/tables").json()["tables"]} == table_names
    assert "retained_since" in session.run_query("SELECT COUNT(*) FROM streaming")
    with Session(url, f"reader_user:{PASSWORD}") as reader:
        assert reader.run_query("SELECT COUNT(*) FROM empty")["rows"] == [[0, 0, 0]]
        assert_error(reader.post_rows("empty", REPLAYED_BATCH), 403, "forbidden")


def check_writes(writer, expectations):
    """The new rows are in a lane of their own, so the expected rows of the other lanes still hold."""
    assert (
        writer.post_rows("settled", REPLAYED_BATCH, idempotency_key="replayed").json()
        == expectations["acknowledgement"]
    )
    response = writer.post_rows("settled", REPLAYED_BATCH.replace("1.5", "2.5"), idempotency_key="replayed")
    assert_error(response, 409, "idempotency_conflict")
    for table in ("settled", "streaming"):
        watermark = writer.insert_columns(table, **generate_columns(7, 10_000) | {"lane": ["upgraded"] * 10_000})
        assert watermark > expectations["watermark"]
        writer.run_query(f"OPTIMIZE TABLE {table}")
        sql = f"SELECT COUNT(*) FROM {table} WHERE lane = 'upgraded'"
        assert writer.run_query(sql, mode="model")["rows"] == [[10_000] * 3]
    check_exact_answers(writer, expectations["rows"], as_of=expectations["watermark"])
    check_model_answers(writer, {sql: rows for sql, rows in expectations["rows"].items() if "SELECT lane" in sql})


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_released_directory_opens_whole(archive_path, tmp_path):
    expectations = extract_cluster(archive_path, tmp_path)
    manifests = {path: path.read_bytes() for path in tmp_path.rglob("MANIFEST")}
    try:
        cluster = start_cluster(tmp_path)
        url = cluster.gateways[0].http_url
        with Session(url, cluster.token) as session, Session(url, f"writer_user:{PASSWORD}") as writer:
            check_exact_answers(session, expectations["rows"])
            check_model_answers(session, expectations["rows"])
            crash_values = expectations.get("crash_values")
            check_catalog(url, session, {*TABLE_OPTIONS, CRASH_TABLE_NAME} if crash_values else set(TABLE_OPTIONS))
            check_writes(writer, expectations)
            has_owners = archive_path.name >= "0.5.0"
            response = writer.post_query("ALTER TABLE settled ADD added_by_writer BIGINT", timeout_ms=120_000)
            assert response.status_code == (403 if has_owners else 200), response.text
            if crash_values:
                poll_until(lambda: all(path.read_bytes() != content for path, content in manifests.items()))
                assert session.run_query(CRASH_QUERY, mode="exact")["rows"][0][::3] == crash_values
    finally:
        stop_cluster(tmp_path)
    assert not list(tmp_path.rglob("corrupt"))
    for path in (*tmp_path.glob("logs/node-*"), *tmp_path.glob("logs/gateway-*")):
        assert not [
            line for line in path.read_text().splitlines() if json.loads(line)["level"] in ("error", "critical")
        ]


def test_local_cluster_of_the_previous_version_is_rebuilt_and_started(tmp_path):
    expectations = extract_cluster(Path(__file__).with_name("0.4.0.tar.xz"), tmp_path)
    shutil.rmtree(tmp_path / "coordinator-0")
    try:
        run_command("cluster", "rebuild-coordinator", "--directory", tmp_path)
        cluster = read_cluster_file(tmp_path)
        with Session(cluster.gateways[0].http_url, cluster.token) as session:
            check_exact_answers(session, expectations["rows"])
    finally:
        stop_cluster(tmp_path)
