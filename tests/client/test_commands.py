"""`draftmark load`, `draftmark sql` and `draftmark demo`."""

import json
import os
import subprocess
import sys

import psutil
import pyarrow as pa
import pyarrow.parquet
import pytest
from click.testing import CliRunner

from draftmark.cli.main import main
from draftmark.client import Client
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding import delimited
from tests.loading.samples import CLEAN_CSV, EXPECTED_ROWS
from tests.loading.test_text_formats import CLEAN_NDJSON


@pytest.fixture
def run_command(cluster):
    def run(command, *arguments, exit_code=0):
        arguments = [command, "--directory", str(cluster.directory), *map(str, arguments)]
        result = CliRunner().invoke(main, arguments, catch_exceptions=False)
        assert result.exit_code == exit_code, result.output
        return result

    return run


def read_value(run_command, sql, *options):
    return json.loads(run_command("sql", "--format", "json", *options, sql).stdout)["rows"][0][0]


def test_load_creates_a_table_and_returns_once_the_rows_are_visible(run_command, tmp_path):
    paths = [tmp_path / name for name in ("a.csv", "copy.csv", "b.ndjson", "c.parquet")]
    for path, text in zip(paths, (CLEAN_CSV, CLEAN_CSV, CLEAN_NDJSON), strict=False):
        path.write_text(text)
    pyarrow.parquet.write_table(pa.Table.from_pylist(EXPECTED_ROWS), paths[3])
    assert "--create" in run_command("load", "load_formats", *paths, exit_code=1).stderr
    output = run_command("load", "--create", "load_formats", *paths).stdout
    assert "time_column = 'event_time'" in output and "Loaded 8 rows" in output
    assert read_value(run_command, "SELECT SUM(weight_kg) FROM load_formats") == 4 * 1234.25


def test_rerun_after_a_bad_row_or_an_interruption_stores_each_row_once(run_command, tmp_path, monkeypatch):
    monkeypatch.setattr(delimited, "BLOCK_BYTES", 1_000)
    run_command("sql", "CREATE TABLE load_reruns (x BIGINT)")
    path = tmp_path / "rows.csv"
    path.write_text("x\n" + "1\n" * 4_999 + "one\n")
    assert 'rows.csv: row 5000, column "x"' in run_command("load", "load_reruns", path, exit_code=1).stderr
    assert read_value(run_command, "SELECT COUNT(*) FROM load_reruns", "--mode", "exact") == 0

    path.write_text("x\n" + "1\n" * 5_000)
    insert_batch = Client._insert_batch

    def fail_after_fourth_batch(client, table_name, batch, idempotency_key):
        result = insert_batch(client, table_name, batch, idempotency_key)
        if idempotency_key.endswith("-3"):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "interrupted")
        return result

    with monkeypatch.context() as patch:
        patch.setattr(Client, "_insert_batch", fail_after_fourth_batch)
        assert "resume" in run_command("load", "--parallelism", 1, "load_reruns", path, exit_code=1).stderr
    assert read_value(run_command, "SELECT COUNT(*) FROM load_reruns", "--mode", "exact") == 2_000
    run_command("load", "load_reruns", path)
    assert read_value(run_command, "SELECT COUNT(*) FROM load_reruns") == 5_000
    run_command("load", "--load-id", "again", "load_reruns", path)
    assert read_value(run_command, "SELECT COUNT(*) FROM load_reruns", "--mode", "exact") == 10_000


def test_sql_output_keeps_stored_text_inert(run_command, cluster, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("lane,x\n=1+1,-5\n\x1b[2J,7\n")
    run_command("load", "--create", "SQL_Formats", path)
    sql = "SELECT lane, SUM(x) AS x FROM sql_formats GROUP BY lane ORDER BY 2"
    result = run_command("sql", "--format", "csv", sql)
    assert result.stdout.splitlines()[:2] == ["lane,x,x_low,x_high,may_be_empty", "'=1+1,-5,-5,-5,false"]
    assert "status complete" in result.stderr
    table = run_command("sql", sql).stdout
    assert "\\x1b[2J   7      7       7" in table and "watermark" in table
    assert "does not exist" in run_command("sql", "SELECT SUM(y) FROM sql_formats", exit_code=1).stderr
    arguments = ["sql", "--url", cluster.gateways[1].http_url, "--format", "json", sql]
    document = json.loads(CliRunner().invoke(main, arguments, env={"DRAFTMARK_TOKEN": cluster.token}).stdout)
    assert (document["rows"][0], document["status"]) == (["=1+1", -5, -5, -5, False], "complete")


def test_demo_survives_a_kill_and_cleans_up(tmp_path):
    command = [sys.executable, "-m", "draftmark", "demo", "--rows", "200000"]
    process = subprocess.run(
        command, env=os.environ | {"TMPDIR": str(tmp_path)}, capture_output=True, text=True, check=False
    )
    assert process.returncode == 0, process.stderr
    assert "All 200,000 acknowledged rows are stored" in process.stdout
    assert list(tmp_path.iterdir()) == []
    command_lines = (" ".join(item.info["cmdline"] or []) for item in psutil.process_iter(["cmdline"]))
    assert not any(str(tmp_path) in command_line for command_line in command_lines)
