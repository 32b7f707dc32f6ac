"""Inserts and loads of several parts, in tables whose columns change between their attempts."""

import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from draftmark.client import Client, batching
from draftmark.client import connection as connection_module
from draftmark.errors import DraftmarkError, ErrorCode

ROW_COUNT = 2000
ROWS = pa.table({name: np.arange(ROW_COUNT) for name in "abc"})
CHANGES = {
    "drop": (0, ["DROP c"]),
    "drop_to_narrow": (30, ["DROP c"]),
    "add_to_wide": (29, ["ADD d BIGINT"]),
    "add_past_limit": (0, ["ADD d BIGINT"]),
    "reuse": (0, ["DROP c", "ADD c TEXT"]),
    "rename": (0, ["RENAME c TO d"]),
}


@pytest.fixture
def small_parts(monkeypatch):
    for module in (batching, connection_module):
        monkeypatch.setattr(module, "MAX_PART_ROW_COUNT", 800)
    monkeypatch.setattr(batching, "MAX_PART_BYTES", 12_000)


def create_table(client, name, extra_count):
    names = ["a", "b", "c", *(f"x{index}" for index in range(extra_count))]
    client.query(f"CREATE TABLE {name} ({', '.join(f'{each} BIGINT' for each in names)})")


def interrupt_before_part(monkeypatch, index, action):
    """Run `action` while the parts from `index` on fail."""
    send_rows = Client._send_rows

    def fail_late_parts(client, table_name, table_id, rows, key, **parameters):
        if "/" in key and int(key.rpartition("/")[2]) >= index:
            raise DraftmarkError(ErrorCode.FORBIDDEN, "interrupted")
        return send_rows(client, table_name, table_id, rows, key, **parameters)

    with monkeypatch.context() as patch:
        patch.setattr(Client, "_send_rows", fail_late_parts)
        action()


def assert_refusal(pattern, function, *arguments, **options):
    with pytest.raises(DraftmarkError, match=pattern):
        function(*arguments, **options)


def read_totals(client, name):
    row = client.query(f"SELECT COUNT(*), SUM(a) FROM {name}", mode="exact").rows[0]
    return row[0], row[3]


@pytest.mark.parametrize("method", ["insert", "insert_batches"])
@pytest.mark.parametrize("change", CHANGES)
def test_keyed_retry_completes_an_insert_once(client, small_parts, monkeypatch, change, method):
    name, (extra_count, clauses) = f"changed_{method}_{change}", CHANGES[change]

    def insert_rows(rows=ROWS, key="key"):
        if method == "insert":
            return client.insert(name, rows, key)
        return client.insert_batches(name, (rows.slice(start, 300) for start in range(0, ROW_COUNT, 300)), key, 1)

    if change == "add_past_limit":  # A narrow part has room for three columns.
        monkeypatch.setattr(batching, "MAX_DECODED_BYTES", 3 * 8 * batching.MAX_PART_ROW_COUNT)
    create_table(client, name, extra_count)
    interrupt_before_part(monkeypatch, 1, lambda: assert_refusal("interrupted", insert_rows))
    for clause in clauses:
        client.query(f"ALTER TABLE {name} {clause}")
    assert_refusal("with other rows", insert_rows, ROWS.drop_columns("c"))
    if change.startswith("drop"):
        assert_refusal("does not exist", insert_rows, key="new")
    interrupt_before_part(monkeypatch, 2, lambda: assert_refusal("interrupted", insert_rows))
    assert insert_rows().row_count == insert_rows().row_count == ROW_COUNT
    assert read_totals(client, name) == (ROW_COUNT, sum(range(ROW_COUNT)))
    if change == "reuse":
        assert client.query(f"SELECT COUNT(c) FROM {name}", mode="exact").rows[0][0] == 0


def alter_before_second_part(monkeypatch, client, name, clauses):
    send_rows = Client._send_rows

    def send_and_alter(sender, table_name, table_id, rows, key, **parameters):
        result = send_rows(sender, table_name, table_id, rows, key, **parameters)
        for clause in () if "/" in key else clauses:
            client.query(f"ALTER TABLE {name} {clause}")
        return result

    monkeypatch.setattr(Client, "_send_rows", send_and_alter)


@pytest.mark.parametrize("method", ["insert", "load"])
def test_parts_follow_columns_that_are_altered_meanwhile(
    client, run_command, small_parts, monkeypatch, tmp_path, method
):
    name, rows = f"altered_{method}", ROWS.set_column(1, "b", [np.ones(ROW_COUNT, np.int64)])
    create_table(client, name, 0)
    alter_before_second_part(monkeypatch, client, name, ["DROP c", "RENAME b TO c", "ADD b BIGINT"])
    if method == "insert":
        client.insert(name, rows)
    else:
        pq.write_table(rows, tmp_path / "rows.parquet")
        run_command("load", name, tmp_path / "rows.parquet")
    row = client.query(f"SELECT COUNT(*), COUNT(b), SUM(c) FROM {name}", mode="exact").rows[0]
    assert row[::3] == (ROW_COUNT, 0, ROW_COUNT)


def test_refusal_of_a_later_part_names_the_key_that_completes_the_insert(client, small_parts, monkeypatch):
    create_table(client, "old_name", 0)
    with monkeypatch.context() as patch, pytest.raises(DraftmarkError, match="does not exist") as error:
        alter_before_second_part(patch, client, "old_name", ["RENAME TO new_name"])
        client.insert("old_name", ROWS)
    (note,) = error.value.__notes__
    client.insert("new_name", ROWS, note.split("'")[1])
    assert read_totals(client, "new_name") == (ROW_COUNT, sum(range(ROW_COUNT)))


def test_load_resumes_a_file_after_rename_column(client, run_command, small_parts, monkeypatch, tmp_path):
    name, paths = "renamed_load", [tmp_path / "begun.parquet", tmp_path / "new.parquet"]
    pq.write_table(ROWS, paths[0])
    pq.write_table(ROWS.slice(0, 10), paths[1])
    create_table(client, name, 0)
    interrupt_before_part(monkeypatch, 1, lambda: run_command("load", name, paths[0], exit_code=1))
    client.query(f"ALTER TABLE {name} RENAME c TO d")
    assert "new.parquet" in run_command("load", name, *paths, exit_code=1).stderr
    run_command("load", name, paths[0])
    row = client.query(f"SELECT COUNT(*), SUM(d) FROM {name}", mode="exact").rows[0]
    assert row[::3] == (ROW_COUNT, sum(range(ROW_COUNT)))


@pytest.mark.xfail(strict=True, raises=DraftmarkError, reason="only the first and the current names are recorded")
def test_retry_has_the_names_from_between_two_renames(client, small_parts, monkeypatch):
    name, rows = "renamed_twice", ROWS.rename_columns(["a", "b", "d"])
    create_table(client, name, 0)
    client.query(f"ALTER TABLE {name} RENAME c TO d")
    interrupt_before_part(monkeypatch, 1, lambda: assert_refusal("interrupted", client.insert, name, rows, "key"))
    client.query(f"ALTER TABLE {name} RENAME d TO e")
    assert client.insert(name, rows, "key").row_count == ROW_COUNT


def test_error_of_the_batches_is_not_taken_for_their_end(client, small_parts):
    def generate_batches():
        yield ROWS.slice(0, 100)
        raise DraftmarkError(ErrorCode.INVALID_ROW, "the producer failed")

    create_table(client, "changed_producer", 1)
    client.insert("changed_producer", ROWS.slice(0, 100), "key")
    client.query("ALTER TABLE changed_producer DROP x0")
    with pytest.raises(DraftmarkError, match="the producer failed"):
        client.insert_batches("changed_producer", generate_batches(), "key")


@pytest.mark.parametrize("is_partition", [False, True])
def test_load_resumes_a_file_after_drop_column(client, run_command, small_parts, monkeypatch, tmp_path, is_partition):
    name, directory = f"changed_load_{int(is_partition)}", tmp_path / ("c=1" if is_partition else "files")
    directory.mkdir()
    rows, paths = ROWS.drop_columns(["c"] * is_partition), [directory / "begun.parquet", directory / "new.parquet"]
    pq.write_table(rows, paths[0])
    pq.write_table(rows.slice(0, 10), paths[1])
    create_table(client, name, 0)
    interrupt_before_part(monkeypatch, 1, lambda: run_command("load", name, *paths, exit_code=1))
    client.query(f"ALTER TABLE {name} DROP c")
    message = run_command("load", name, *paths, exit_code=1).stderr
    assert "new.parquet" in message and "--exclude-column" in message
    interrupt_before_part(monkeypatch, 2, lambda: run_command("load", "--parallelism", 1, name, paths[0], exit_code=1))
    assert read_totals(client, name)[0] == 1000
    run_command("load", "--exclude-column", "c", name, *paths)
    assert "Loaded 0 rows" in run_command("load", name, paths[0]).stdout
    assert read_totals(client, name) == (ROW_COUNT + 10, sum(range(ROW_COUNT)) + 45)


def test_dropped_columns_count_toward_the_limit_of_a_batch(client):
    def post_rows(row_count, key, query=""):
        pq.write_table(pa.table({"a": np.ones(row_count, np.int64)}), body := io.BytesIO())
        headers = {"Content-Type": "application/vnd.apache.parquet", "Idempotency-Key": key}
        path = f"/v1/tables/changed_limit/rows{query}"
        return client._transport.send_request(
            "POST", path, body.getvalue(), headers, response_timeout_s=60, retry_timeout_s=60
        )

    create_table(client, "changed_limit", 4)
    acknowledgement = post_rows(10, "stored")
    for index in range(4):
        client.query(f"ALTER TABLE changed_limit DROP x{index}")
    assert_refusal("dropped columns.*split it", post_rows, 10_000_000, "new")
    assert_refusal("is in use.*column_count", post_rows, 10_000_000, "stored")
    assert_refusal("from 1 to 7", post_rows, 10, "new", "?column_count=8")
    assert post_rows(10, "stored", "?column_count=3") == acknowledgement
    assert read_totals(client, "changed_limit") == (10, 10)
