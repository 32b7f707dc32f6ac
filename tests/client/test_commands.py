"""`draftmark load`, `draftmark sql` and `draftmark demo`."""

import asyncio
import gzip
import json
import os
import re
import subprocess
import sys
from datetime import date
from decimal import Decimal

import psutil
import pyarrow as pa
import pyarrow.parquet
import pytest
from click.testing import CliRunner

from draftmark.cli import load_overlap
from draftmark.cli.main import main
from draftmark.client import Client, batching, connect
from draftmark.cluster.admin import open_admin_context
from draftmark.cluster.directory import ClusterDirectory
from draftmark.coordinator.records import CATALOG_VERSION_KEY, get_table_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.s3 import download_objects
from tests.client.s3_server import serve_s3
from tests.loading.samples import CLEAN_CSV, EXPECTED_ROWS
from tests.loading.test_text_formats import CLEAN_NDJSON
from tests.waiting import wait_until


def read_value(run_command, sql, *options):
    return json.loads(run_command("sql", "--format", "json", *options, sql).stdout)["rows"][0][0]


def test_load_creates_a_table_and_returns_once_the_rows_are_visible(run_command, tmp_path):
    paths = [tmp_path / name for name in ("a.csv", "copy.csv", "b.ndjson", "c.parquet")]
    for path, text in zip(paths, (CLEAN_CSV, CLEAN_CSV, CLEAN_NDJSON), strict=False):
        path.write_text(text)
    pyarrow.parquet.write_table(pa.Table.from_pylist(EXPECTED_ROWS), paths[3])
    assert "--create" in run_command("load", "load_formats", *paths, exit_code=1).stderr
    output = run_command("load", "--create", "load_formats", *paths).stdout
    assert "time_column = 'event_time'" in output and "Loaded 6 rows" in output
    assert "copy.csv: skipped, because it has the same contents" in output
    assert read_value(run_command, "SELECT SUM(weight_kg) FROM load_formats") == 3 * 1234.25


def test_rerun_after_a_bad_row_or_an_interruption_stores_each_row_once(run_command, tmp_path, monkeypatch):
    monkeypatch.setattr(batching, "MAX_PART_ROW_COUNT", 500)
    run_command("sql", "CREATE TABLE load_reruns (x BIGINT)")
    path = tmp_path / "rows.csv"
    path.write_text("x\n" + "1\n" * 4_999 + "one\n")
    assert 'rows.csv: row 5000, column "x"' in run_command("load", "load_reruns", path, exit_code=1).stderr
    assert read_value(run_command, "SELECT COUNT(*) FROM load_reruns", "--mode", "exact") == 0

    path.write_text("x\n" + "1\n" * 5_000)
    send_rows = Client._send_rows

    def fail_after_fourth_batch(client, table_name, table_id, rows, idempotency_key, **parameters):
        result = send_rows(client, table_name, table_id, rows, idempotency_key, **parameters)
        if idempotency_key.endswith("/3"):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "interrupted")
        return result

    with monkeypatch.context() as patch:
        patch.setattr(Client, "_send_rows", fail_after_fourth_batch)
        assert "resume" in run_command("load", "--parallelism", 1, "load_reruns", path, exit_code=1).stderr
    assert read_value(run_command, "SELECT COUNT(*) FROM load_reruns", "--mode", "exact") == 2_000
    run_command("load", "load_reruns", path)
    assert read_value(run_command, "SELECT COUNT(*) FROM load_reruns") == 5_000
    run_command("load", "--load-id", "again", "load_reruns", path)
    assert read_value(run_command, "SELECT COUNT(*) FROM load_reruns", "--mode", "exact") == 10_000


def test_rerun_with_options_that_change_only_later_parts_stores_nothing(run_command, monkeypatch):
    monkeypatch.setattr(batching, "MAX_PART_ROW_COUNT", 2)
    text, send_rows = "x,s\n1,a\n2,b\n3,NA\n4,c\n5,NA\n", Client._send_rows

    def fail_after_request(client, *arguments, **parameters):
        send_rows(client, *arguments, **parameters)
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "interrupted")

    with monkeypatch.context() as patch:
        patch.setattr(Client, "_send_rows", fail_after_request)
        run_command("load", "--create", "load_options", "-", standard_input=text, exit_code=1)
    error = run_command("load", "--null", "NA", "load_options", "-", standard_input=text, exit_code=1).stderr
    assert "loaded with other options" in error
    assert read_value(run_command, "SELECT COUNT(*) FROM load_options", "--mode", "exact") == 2
    run_command("sql", "ALTER TABLE load_options ADD COLUMN z TEXT")
    run_command("load", "--null", "unused", "load_options", "-", standard_input=text)
    assert read_value(run_command, "SELECT COUNT(s) FROM load_options", "--mode", "exact") == 5


def test_directory_names_with_fractions_stay_distinct(run_command, tmp_path):
    for version in ("1.1", "1.10"):
        (tmp_path / f"version={version}").mkdir()
        (tmp_path / f"version={version}" / "rows.csv").write_text("x\n1\n")
    run_command("load", "--create", "load_versions", tmp_path)
    assert read_value(run_command, "SELECT COUNT(*) FROM load_versions WHERE version = '1.10'", "--mode", "exact") == 1


def test_progress_bar_escapes_file_names(run_command, tmp_path, monkeypatch):
    monkeypatch.setenv("FORCE_COLOR", "1")
    monkeypatch.setenv("TERM", "xterm")
    (tmp_path / "a\x1b[2J.csv").write_text("x\n1\n")
    output = run_command("load", "--create", "load_escapes", tmp_path).output
    assert "Validating a\\x1b[2J" in output and "\x1b[2J" not in output


def test_parquet_types_reach_sql(run_command, tmp_path):
    columns = {"day": [date(2027, 1, 5)] * 2, "is_hazmat": [True, False], "cost": [Decimal("0.25"), Decimal("7.10")]}
    pyarrow.parquet.write_table(pa.table(columns | {"x": pa.array([1.1] * 2, pa.float32())}), tmp_path / "rows")
    run_command("load", "--create", "load_types", tmp_path)
    sql = "SELECT COUNT(*) FROM load_types WHERE is_hazmat = 't' AND day = '2027-01-05' AND x = 1.1::real AND cost < 1"
    assert read_value(run_command, sql, "--mode", "exact") == 1


def test_file_is_known_by_its_contents(run_command, tmp_path):
    text = "Shipments\n\n" + CLEAN_CSV
    assert "skipping the title" in run_command("load", "--create", "load_moves", "-", standard_input=text).stdout
    (tmp_path / "moved.csv.gz").write_bytes(gzip.compress(text.encode()))
    output = run_command("load", "load_moves", tmp_path / "*.gz").stdout
    assert "skipped 2 of 2 rows" in output and "Loaded 0 rows" in output
    error = run_command("load", "--exclude-column", "lane", "load_moves", tmp_path, exit_code=1).stderr
    assert "loaded with other options" in error
    assert read_value(run_command, "SELECT COUNT(*) FROM load_moves", "--mode", "exact") == 2


@pytest.mark.parametrize("part_row_count", [1, 2])
def test_load_fails_if_its_table_is_replaced(run_command, monkeypatch, part_row_count):
    monkeypatch.setattr(batching, "MAX_PART_ROW_COUNT", part_row_count)
    table_name, send_rows = f"load_replaced_{part_row_count}", Client._send_rows

    def replace_table_after_request(client, *arguments, **parameters):
        result = send_rows(client, *arguments, **parameters)
        client.query(f"DROP TABLE {table_name}")
        client.query(f"CREATE TABLE {table_name} (x BIGINT)")
        return result

    monkeypatch.setattr(Client, "_send_rows", replace_table_after_request)
    error = run_command("load", "--create", table_name, "-", standard_input="x\n1\n2\n", exit_code=1).stderr
    assert "dropped and created again" in error
    assert read_value(run_command, f"SELECT COUNT(*) FROM {table_name}", "--mode", "exact") == 0


def test_directory_is_loaded_with_its_partitions(run_command, tmp_path):
    for region in ("east", "far%2Fwest", "__HIVE_DEFAULT_PARTITION__"):
        directory = tmp_path / f"region={region}" / "year=2027"
        directory.mkdir(parents=True)
        rows = pa.table({"ts": [1_000], "x": [float("nan")], "secret": ["a"]})
        pyarrow.parquet.write_table(rows, directory / "part-0.parquet")
        (directory / ".part-0.parquet.crc").write_bytes(b"crc\0")
    (tmp_path / "_SUCCESS").touch()
    options = ["--create", "--null", "NaN", "--epoch-unit", "ms", "--column-type", "ts=timestamp", "load_partitions"]
    assert "no file has" in run_command("load", *options, "--exclude-column", "secert", tmp_path, exit_code=1).stderr
    output = run_command("load", *options, "--exclude-column", "secret", tmp_path).stdout
    assert "_SUCCESS" in output and "secret" not in output
    sql = "SELECT region, year, x FROM load_partitions WHERE ts = '1970-01-01 00:00:01' LIMIT 9"
    rows = json.loads(run_command("sql", "--format", "json", "--mode", "exact", sql).stdout)["rows"]
    assert sorted(rows, key=str) == [["east", 2027, None], ["far/west", 2027, None], [None, 2027, None]]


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


def test_load_reads_prefixes_globs_and_objects_from_s3(run_command, tmp_path, monkeypatch):
    with serve_s3(tmp_path, monkeypatch) as file_system:
        file_system.create_dir("exports")
        for day in (1, 2):
            pyarrow.parquet.write_table(
                pa.table({"x": [day]}), f"exports/a/day={day}/0.parquet", filesystem=file_system
            )
        for key, body in {
            "a/_SUCCESS": b"",
            "ab/0.csv.gz": gzip.compress(b"x,day\n5,3\n"),
            "ab/notes.txt": b"?",
        }.items():
            with file_system.open_output_stream(f"exports/{key}", compression=None) as stream:
                stream.write(body)
        output = run_command("load", "--create", "load_s3", "s3://exports/a/").stdout
        assert "Loaded 2 rows" in output and "s3://exports/a/_SUCCESS" in output
        output = run_command("load", "load_s3", "s3://exports/**/*.csv.gz", "s3://exports/a/day=2/0.parquet").stdout
        assert "Loaded 1 rows" in output and "s3://exports/a/day=2/0.parquet: skipped 1 of 1 rows" in output
        assert read_value(run_command, "SELECT SUM(x * day) FROM load_s3", "--mode", "exact") == 20
        assert "s3://exports/c: no such file" in run_command("load", "load_s3", "s3://exports/c", exit_code=1).stderr
        for key, body in {"b[1].csv": b"x\n1\n", "b1.csv": b"x\n20\n", "c[1]/a.csv": b"x\n300\n"}.items():
            with file_system.open_output_stream(f"exports/{key}") as stream:
                stream.write(body)
        run_command("load", "--create", "load_brackets", "s3://exports/b[1].csv", "s3://exports/c[1]/")
        assert read_value(run_command, "SELECT SUM(x) FROM load_brackets", "--mode", "exact") == 301
        assert "Loaded 1 rows" in run_command("load", "load_brackets", "s3://exports/b[12].csv").stdout
        with file_system.open_output_stream("exports/a/combined.csv") as stream:
            stream.write(b"x,day\n1,1\n2,2\n")
        assert "Loaded 2 rows" in run_command("load", "--create", "load_directories", "s3://exports/a/*/").stdout
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "incorrect")
        assert "ACCESS_DENIED" in run_command("load", "load_s3", "s3://exports/a", exit_code=1).stderr


def test_replaced_object_and_delta_table_on_s3_are_refused(run_command, tmp_path, monkeypatch):
    with serve_s3(tmp_path, monkeypatch) as file_system:

        def write_object(key, contents):
            with file_system.open_output_stream(f"exports/{key}") as stream:
                stream.write(contents)

        class ReplacingFileSystem(type(file_system)):
            def open_input_file(self, path):
                source = super().open_input_file(path)
                write_object("a.csv", b"x\n2\n")
                return source

        file_system.create_dir("exports")
        for key in ("a.csv", "delta/day=1/a.csv", "delta/_delta_log/0.json"):
            write_object(key, b"x\n1\n")
        for pattern in ("**/*.csv", "delta/day=1"):
            error = run_command("load", "--create", "load_delta", f"s3://exports/{pattern}", exit_code=1).stderr
            assert "deleted rows" in error
        monkeypatch.setattr("pyarrow.fs.S3FileSystem", ReplacingFileSystem)
        with pytest.raises(DraftmarkError, match="replaced during its download"):
            download_objects("s3://exports/a.csv", tmp_path / "copy")


def write_partitioned_file(directory, region="east"):
    path = directory / f"region={region}" / "year=2027" / "a.csv"
    path.parent.mkdir(parents=True)
    path.write_text(f"x\n{len(region)}\n")
    return path


PARTITION_OPTIONS = [[], ["--no-partitions"], ["--exclude-column", "region"]]
RELEASED_KEYS = [
    "permanent:9e2a7b411d16b99f4b61b4827f810e70#f9d1d1990a232d10",
    "permanent:d26fe2a3120e63d2e3347acd45c09b17#bf868e57420a6c9e",
    "permanent:8fa0a70e50594b7b73e9b97efb604f24#dcb3227a93fa8019",
]


@pytest.mark.parametrize("index", range(3))
def test_rerun_with_other_partition_options_stores_nothing(run_command, tmp_path, monkeypatch, index):
    """RELEASED_KEYS are those that version 0.3.0 sends."""
    table_name, keys, send_rows = f"load_choices_{index}", [], Client._send_rows
    monkeypatch.setattr(
        Client,
        "_send_rows",
        lambda *arguments, **parameters: keys.append(arguments[-1]) or send_rows(*arguments, **parameters),
    )
    run_command("sql", f"CREATE TABLE {table_name} (x BIGINT, region TEXT, year BIGINT)")
    write_partitioned_file(tmp_path)
    run_command("load", *PARTITION_OPTIONS[index], table_name, tmp_path)
    assert [key for key in keys if ":choice" not in key] == [RELEASED_KEYS[index]]
    write_partitioned_file(tmp_path, "central")
    for options in (PARTITION_OPTIONS[index - 1], PARTITION_OPTIONS[index - 2]):
        assert "loaded with other options" in run_command("load", *options, table_name, tmp_path, exit_code=1).stderr
    assert read_value(run_command, f"SELECT COUNT(*) FROM {table_name}", "--mode", "exact") == 1
    run_command("sql", f"TRUNCATE {table_name}")
    assert "Loaded 2 rows" in run_command("load", *PARTITION_OPTIONS[index - 1], table_name, tmp_path).stdout


def age_table(cluster, name, version):
    """Give the table's records the form that `version` left: "0.2", "0.2 retired", "0.2 restored" or "0.3"."""

    async def rewrite_records():
        directory = ClusterDirectory(cluster.directory)
        async with open_admin_context(directory.get_admin_config(directory.read_layout())) as context:
            table = json.loads((await context.coordinator.read_entry(get_table_key(name))).value)
            table["has_complete_keys"], prefix, writes = False, f"routing/{table['table_id']}/", {}
            if version.startswith("0.2"):
                record = json.loads((await context.coordinator.read_entry(f"{prefix}0")).value)
            if version == "0.2":
                del record["created_tick"]
                writes = {f"{prefix}0": record}
            elif version == "0.2 retired":
                retired = {"version_count": 1, "home_shard_ids": record["shard_ids"]}
                writes = {f"{prefix}0": None, f"{prefix}1": record, f"{prefix}retired": retired}
            elif version == "0.2 restored":
                table["origin"] = {"table_id": "", "tick": 1, "key_namespace": table["table_id"], "key_mask": 0}
            writes = {key: value and json.dumps(value).encode() for key, value in writes.items()}
            writes |= {get_table_key(name): json.dumps(table).encode(), CATALOG_VERSION_KEY: os.urandom(16)}
            await context.coordinator.commit_transaction({}, writes)
        with connect(cluster.gateways[0].http_url, cluster.token) as client:
            await wait_until(lambda: not client.get_table(name).has_complete_keys)

    asyncio.run(rewrite_records())


def test_moved_file_that_version_0_2_loaded_is_not_stored_again(run_command, cluster, tmp_path):
    name, row = "load_moved_upgrade", {"at": "2027-01-13T01:02:03.5+01:00", "s": "it's\\", "x": "-1", "y": "1e-7"}
    (path := write_partitioned_file(tmp_path)).write_text(f"at,s,x,y\n{','.join(row.values())}\n")
    run_command("sql", f"CREATE TABLE {name} (at TIMESTAMPTZ, s TEXT, x BIGINT, y FLOAT8, region TEXT, year BIGINT)")
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        client.insert(name, pa.Table.from_pylist([row]))
        age_table(cluster, name, "0.2")
    assert "an earlier version may have loaded" in run_command("load", name, path, exit_code=1).stderr
    assert "Loaded 1 rows" in run_command("load", "--accept-duplicates", name, path).stdout
    assert "Loaded 1 rows" in run_command("load", "--load-id", "new", name, path).stdout
    path.write_text(path.read_text().replace("1e-7", "2e-7"))
    assert "Loaded 1 rows" in run_command("load", name, path).stdout
    assert "Loaded 0 rows" in run_command("load", name, path).stdout


def test_concurrent_loads_with_other_partition_options_store_a_file_once(run_command, cluster, tmp_path, monkeypatch):
    def load_after_lookup(*arguments):
        monkeypatch.undo()
        used_keys = Client.find_used_keys(*arguments)
        command = [sys.executable, "-m", "draftmark", "load", "--directory", cluster.directory, "--no-partitions"]
        subprocess.run([*command, "load_concurrent_choices", tmp_path], check=False, timeout=120)
        return used_keys

    run_command("sql", "CREATE TABLE load_concurrent_choices (x BIGINT, region TEXT, year BIGINT)")
    write_partitioned_file(tmp_path)
    monkeypatch.setattr(Client, "find_used_keys", load_after_lookup)
    CliRunner().invoke(main, ["load", "--directory", str(cluster.directory), "load_concurrent_choices", str(tmp_path)])
    assert read_value(run_command, "SELECT COUNT(*) FROM load_concurrent_choices", "--mode", "exact") == 1


def test_file_with_the_contents_of_a_null_partition_is_stored(run_command, tmp_path):
    run_command("sql", "CREATE TABLE load_null_partition (x BIGINT, region TEXT, year BIGINT)")
    for region in ("__HIVE_DEFAULT_PARTITION__", "east"):
        (path := write_partitioned_file(tmp_path, region)).write_text("x\n1\n")
        assert "Loaded 1 rows" in run_command("load", "load_null_partition", path).stdout


def test_file_is_recognized_after_its_table_became_wide(run_command, monkeypatch):
    monkeypatch.setattr(batching, "MAX_PART_ROW_COUNT", 8)
    run_command("sql", f"CREATE TABLE load_wide ({', '.join(f'c{index} BIGINT' for index in range(32))})")
    run_command("load", "load_wide", "-", standard_input="c0\n1\n2\n")
    run_command("sql", "ALTER TABLE load_wide ADD COLUMN z BIGINT")
    assert "skipped 2 of 2 rows" in run_command("load", "load_wide", "-", standard_input="c0\n1\n2\n").stdout


@pytest.mark.parametrize(("index", "field", "old_value"), [(0, '"NA"', None), (1, '" a "', "a"), (2, b"a\1", "a\1")])
def test_file_that_version_0_2_read_differently_is_not_stored_again(
    run_command, cluster, tmp_path, index, field, old_value
):
    name, path = f"load_old_reading_{index}", tmp_path / "rows"
    if isinstance(field, bytes):
        pyarrow.parquet.write_table(pa.table({"x": [1], "s": [field]}), path)
    else:
        path.write_text(f"x, s\n1, {field}\n")
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        client.query(f"CREATE TABLE {name} (x BIGINT, s TEXT)")
        client.insert(name, {"x": [1], "s": [old_value]})
        age_table(cluster, name, "0.2")
    assert "version may have loaded" in run_command("load", "--null", "NA", name, path, exit_code=1).stderr


def test_file_below_respelled_directories_is_not_stored_again(run_command, tmp_path):
    def load_directories(*names, exit_code=0):
        for name in names:
            (tmp_path / name).mkdir(parents=True, exist_ok=True)
            (tmp_path / name / "a.csv").write_text("x\n1\n")
        return run_command("load", "load_respelled", *(tmp_path / name for name in names), exit_code=exit_code).stderr

    run_command("sql", "CREATE TABLE load_respelled (x BIGINT, month BIGINT, day BIGINT)")
    load_directories("month=01/day=02", "month=02/day=01", "month=01/day=", "month=/day=01")
    assert "spelled differently" in load_directories("month=03/day=01", "month=1/day=2", exit_code=1)
    assert "spelled differently" in load_directories("month=04/day=01", "month=4/day=1", exit_code=1)
    load_directories("month=01/day=02")
    run_command("sql", "ALTER TABLE load_respelled RENAME day TO d")
    assert "spelled differently" in load_directories("month=02/d=01", exit_code=1)
    assert read_value(run_command, "SELECT COUNT(*) FROM load_respelled", "--mode", "exact") == 4


def test_column_type_must_agree_with_an_existing_table(run_command):
    run_command("sql", "CREATE TABLE load_declared (zip BIGINT)")
    arguments = "load", "--create", "load_declared", "-", "--column-type"
    assert "already BIGINT" in run_command(*arguments, "Zip=TEXT", standard_input="zip\n00501\n", exit_code=1).stderr
    assert "Loaded 1 rows" in run_command(*arguments, "Zip=int8", standard_input="zip\n501\n").stdout


def test_row_of_nulls_does_not_refuse_a_new_file_in_a_table_of_version_0_2(run_command, cluster):
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        client.query("CREATE TABLE load_null_row (x BIGINT)")
        client.insert("load_null_row", {"x": [1]})
        age_table(cluster, "load_null_row", "0.2")
    assert "Loaded 2 rows" in run_command("load", "load_null_row", "-", standard_input='{"x":2}\n{"x":null}').stdout


@pytest.mark.parametrize(("version", "load_id"), [("0.2", "nightly"), ("0.2 retired", ""), ("0.2 restored", "")])
def test_file_of_version_0_2_is_known_under_its_load_id_or_without_the_first_map(
    run_command, cluster, version, load_id
):
    name = "load_unrecorded" + version[3:].replace(" ", "_")
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        client.query(f"CREATE TABLE {name} (x BIGINT)")
        client.insert(name, {"x": [1]})
    age_table(cluster, name, version)
    result = run_command("load", "--load-id", load_id, name, "-", standard_input="x\n1\n", exit_code=1)
    assert "--accept-duplicates" in result.stderr


def test_interrupted_load_of_version_0_2_is_found_by_any_of_its_rows(run_command, cluster, monkeypatch):
    def load_rows(first_id, exit_code=0):
        lines = (f"2027-01-13 00:00:{x % 60:02},{x},{'a' * (x % 2)},{x % 3 or ''}\n" for x in range(first_id, 200, 3))
        text = "t,x,s,y\n" + "".join(lines)
        return run_command("load", "load_interrupted", "-", standard_input=text, exit_code=exit_code).stderr

    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        client.query("CREATE TABLE load_interrupted (t TIMESTAMPTZ, x BIGINT, s TEXT, y FLOAT8, z TEXT, b BOOLEAN)")
        client.insert("load_interrupted", {"t": ["2027-01-13 00:00:06"], "x": [6], "z": ["excluded"]})
    age_table(cluster, "load_interrupted", "0.2")
    assert "rows that equal some of the file's; leave it out" in load_rows(0, exit_code=1)
    load_rows(1)
    # This row is within the ranges of the next file, so its search needs more than a count.
    run_command("load", "load_interrupted", "-", standard_input="t,x,y\n2027-01-13 00:00:06,6,2\n")
    monkeypatch.setattr(Client, "query", fail_on_groups)
    assert "cannot be searched for its rows (too many groups)" in load_rows(2, exit_code=1)


def fail_on_groups(client, sql, query=Client.query, **options):
    if "GROUP BY" in sql:
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, "too many groups")
    return query(client, sql, **options)


def test_respelled_partition_of_an_interrupted_load_of_version_0_3_is_refused(run_command, cluster, tmp_path):
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        client.query("CREATE TABLE load_interrupted_partition (x BIGINT, month BIGINT)")
        client.insert("load_interrupted_partition", {"x": [1], "month": [1]})
    age_table(cluster, "load_interrupted_partition", "0.3")
    (directory := tmp_path / "month=1").mkdir()
    (directory / "a.csv").write_text("\n".join(["x", *map(str, range(100))]))
    run_command("load", "load_interrupted_partition", directory, exit_code=1)


def test_search_is_divided_until_each_result_is_within_the_limit(run_command, cluster, monkeypatch):
    def limit_groups(client, sql, query=Client.query, **options):
        answer = query(client, sql, **options)
        if answer.table.num_rows > 10:
            raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, "too many groups")
        return answer

    def load_pairs(pairs, exit_code):
        text = "x,s\n" + "".join(f"{x},it's {y}\n" for x, y in pairs)
        return run_command("load", "load_divided", "-", standard_input=text, exit_code=exit_code).stderr

    pairs = [(x, y) for x in range(-4, 4) for y in range(8)]
    stored_pairs, new_pairs = ([pair for pair in pairs if sum(pair) % 2 == parity] for parity in (0, 1))
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        client.query("CREATE TABLE load_divided (x BIGINT, s TEXT)")
        client.insert("load_divided", pa.Table.from_pylist([{"x": x, "s": f"it's {y}"} for x, y in stored_pairs]))
    age_table(cluster, "load_divided", "0.2 restored")
    monkeypatch.setattr(Client, "query", limit_groups)
    monkeypatch.setattr(load_overlap, "_MAX_BATCH_ROW_COUNT", 20)
    monkeypatch.setattr(load_overlap, "_MAX_FETCHED_ROW_COUNT", 10)
    for pair in (stored_pairs[0], stored_pairs[17], stored_pairs[-1]):
        assert "rows that equal some" in load_pairs([*new_pairs, pair], exit_code=1)
    load_pairs(new_pairs, exit_code=0)


@pytest.mark.parametrize(("version", "stored_index"), [("0.3", 7), ("0.3", 16), ("0.2", 19)])
def test_search_covers_the_parts_that_each_version_may_have_stored(
    run_command, cluster, tmp_path, monkeypatch, version, stored_index
):
    name = f"load_searched_parts_{stored_index}"
    with connect(cluster.gateways[0].http_url, cluster.token) as client:
        client.query(f"CREATE TABLE {name} (x BIGINT, month BIGINT)")
        client.insert(name, {"x": [stored_index], "month": [1 if version == "0.3" else None]})
    age_table(cluster, name, version)
    monkeypatch.setattr(batching, "MAX_PART_ROW_COUNT", 8)
    (directory := tmp_path / "month=1").mkdir()
    (directory / "a.csv").write_text("\n".join(["x", *map(str, range(20))]))
    assert "rows that equal some" in run_command("load", name, directory, exit_code=1).stderr


def test_search_lists_several_values_of_every_type(run_command, cluster, tmp_path):
    columns = "b BOOLEAN, r REAL, f FLOAT8, n NUMERIC(18, 9), d DATE, s SMALLINT, t TIMESTAMP, z TIMESTAMPTZ, v TEXT"
    lines = [
        "t,0.1,-0.0,1e-8,2027-01-13,-3,2027-01-13 01:02:03.5,2027-01-13 01:00+05,a\\",
        "f,1e-30,1e300,-2.5,0001-01-01,4,0001-01-01,9999-12-31 01:00+05,é",
        ",,,,,5,,,",
    ]
    run_command("sql", f"CREATE TABLE load_listed_types ({columns}, month BIGINT)")
    header = "b,r,f,n,d,s,t,z,v"
    text = "\n".join([f"{header},month", *(f"{line},{month}" for month, line in enumerate(lines))])
    run_command("load", "load_listed_types", "-", standard_input=text)
    age_table(cluster, "load_listed_types", "0.3")
    for month, exit_code in enumerate((1, 1, 1, 0)):
        (directory := tmp_path / f"month={month}").mkdir()
        (directory / "a.csv").write_text("\n".join([header, *lines]))
        result = run_command("load", "load_listed_types", directory, exit_code=exit_code)
        assert ("rows that equal some" in result.stderr) == bool(exit_code)


def test_table_of_version_0_3_is_searched_in_columns_of_every_type(run_command, cluster, tmp_path, monkeypatch):
    columns = "b BOOLEAN, r REAL, n NUMERIC(18, 9), d DATE, s SMALLINT, t TIMESTAMP, z TIMESTAMPTZ, month BIGINT"
    run_command("sql", f"CREATE TABLE load_typed_search ({columns})")
    age_table(cluster, "load_typed_search", "0.3")
    monkeypatch.setattr("draftmark.cli.load.reserve_partitions", lambda *_: None)
    for month, flag, exit_code in (("1", "t", 0), ("+1", "t", 1), ("1", "f", 0), ("2", "t", 0)):
        (directory := tmp_path / f"month={month}").mkdir(exist_ok=True)
        (directory / "a.csv").write_text(
            f"b,r,n,d,s,t,z\n{flag},0.1,1e-8,2027-01-13,3,2027-01-13,2027-01-13 01:00+05\n"
        )
        result = run_command("load", "load_typed_search", directory, exit_code=exit_code)
        assert ("--accept-duplicates" in result.stderr) == bool(exit_code)


WITHOUT_RESERVATION = pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 kept only a file's own key")


@pytest.mark.parametrize(
    ("type_name", "values", "row_count"),
    [
        ("BIGINT", ("01", "1"), 1),
        ("BIGINT", ("1", "001"), 1),
        ("TEXT", ("01", "1"), 2),
        ("DATE", ("20270113", "2027-01-13"), 1),
        ("DATE", ("2027-01-13", "20270113"), 1),
        ("DATE", ("20270114", "2027-01-15"), 2),
        ("TEXT", ("20270113", "2027-01-13"), 2),
        pytest.param("BIGINT", ("", "1"), 2, marks=WITHOUT_RESERVATION),
        ("FLOAT8", ("1.50", "1.5"), 1),
        ("BOOLEAN", ("true", "T"), 1),
    ],
)
def test_partition_value_that_version_0_3_loaded_is_known(
    run_command, cluster, tmp_path, monkeypatch, type_name, values, row_count
):
    name = re.sub(r"\W", "_", f"load_unreserved_{type_name.lower()}_{values[0]}")
    run_command("sql", f"CREATE TABLE {name} (x BIGINT, month {type_name})")
    age_table(cluster, name, "0.3")
    monkeypatch.setattr("draftmark.cli.load.reserve_partitions", lambda *_: None)
    for value in values:
        (directory := tmp_path / f"month={value}").mkdir()
        (directory / "a.csv").write_text("x\n1\n")
        CliRunner().invoke(main, ["load", "--directory", str(cluster.directory), name, str(directory)])
        monkeypatch.undo()
    assert read_value(run_command, f"SELECT COUNT(*) FROM {name}", "--mode", "exact") == row_count


def test_load_that_is_refused_for_respelled_directories_creates_no_table(run_command, tmp_path):
    for month in ("1", "01"):
        (tmp_path / f"month={month}").mkdir()
        (tmp_path / f"month={month}" / "a.csv").write_text("x\n5\n")
    result = run_command("load", "--create", "--column-type", "month=BIGINT", "load_refused", tmp_path, exit_code=1)
    assert "spelled differently" in result.stderr
    run_command("sql", "CREATE TABLE load_refused (x BIGINT)")
