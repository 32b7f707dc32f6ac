"""The Python client against a running cluster, with a proxy that loses responses."""

import socket
import subprocess
import sys
import threading
import uuid
from collections import deque
from contextlib import contextmanager
from datetime import date, datetime
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import draftmark
from draftmark.client import batching, connection
from draftmark.errors import DraftmarkError, ErrorCode
from tests.client.test_commands import age_table


@contextmanager
def serve_lossy_proxy(target_url):
    """Forward each POST, then close the connection without a response."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            response = httpx.post(
                target_url + self.path, content=body, headers=dict(self.headers), timeout=60, trust_env=False
            )
            statuses.append(response.status_code)

    statuses = []
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", statuses
        server.shutdown()


def test_query_sees_own_insert_of_a_dataframe(client):
    client.query(
        "CREATE TABLE client_frames (ts TIMESTAMP, lane TEXT, cost DOUBLE PRECISION) WITH (time_column = 'ts')"
    )
    times = pd.date_range("2027-01-05", periods=3, freq="h", tz="America/Chicago", name="ts")
    frame = pd.DataFrame({"lane": pd.Categorical(["A", "A", "B"]), "cost": [4, np.nan, 8]}, index=times)
    acknowledgement = client.insert("client_frames", frame)
    answer = client.query(
        "SELECT COUNT(*) AS n, AVG(cost) AS cost FROM client_frames WHERE ts >= '2027-01-05 06:00'", confidence=0.99
    )
    assert answer.to_pandas().to_dict("records") == [
        {"n": 3, "n_low": 3, "n_high": 3, "cost": 6, "cost_low": 6, "cost_high": 6}
    ]
    assert (answer.status, answer.confidence, acknowledgement.row_count) == ("complete", 0.99, 3)
    assert answer.watermark >= acknowledgement.watermark
    earlier = client.query("SELECT COUNT(*) FROM client_frames", mode="exact", as_of=acknowledgement.watermark)
    assert (earlier.rows, earlier.watermark) == ([(3, 3, 3)], acknowledgement.watermark)


def test_insert_is_stored_once_when_the_acknowledgement_is_lost(cluster, client):
    client.query("CREATE TABLE client_retries (x BIGINT)")
    with serve_lossy_proxy(cluster.gateways[0].http_url) as (proxy_url, statuses), socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{closed_port.getsockname()[1]}", proxy_url, cluster.gateways[1].http_url]
        with draftmark.connect(urls, token=cluster.token) as retrying_client:
            retrying_client.insert("client_retries", pa.table({"x": [1, 2, 900]}))
            assert statuses == [200]
            assert retrying_client.query("SELECT SUM(x) FROM client_retries").rows == [(903, 903, 903)]


def test_ddl_is_not_repeated_when_its_response_is_lost(cluster):
    with (
        serve_lossy_proxy(cluster.gateways[0].http_url) as (proxy_url, statuses),
        draftmark.connect(proxy_url, token=cluster.token) as client,
        pytest.raises(draftmark.DraftmarkError, match="may have been executed"),
    ):
        client.query("/* setup */ CREATE TABLE client_ddl (x BIGINT)")
    assert statuses == [200]


@pytest.fixture
def small_parts(monkeypatch):
    for module in (batching, connection):
        monkeypatch.setattr(module, "MAX_PART_BYTES", 8_000)


def test_large_insert_is_split_and_validated_whole(client, small_parts):
    client.query("CREATE TABLE client_splits (x DOUBLE PRECISION)")
    with pytest.raises(draftmark.DraftmarkError, match='row 10000, column "x"'):
        client.insert("client_splits", pa.table({"x": [1.0] * 9_999 + [np.inf]}))
    for _ in range(2):
        assert client.insert("client_splits", pa.table({"x": [1.0] * 10_000}), "one key").row_count == 10_000
    assert client.query("SELECT COUNT(*) FROM client_splits", mode="exact").rows[0][0] == 10_000


def count_rows(client, table_name):
    return client.query(f"SELECT COUNT(*) FROM {table_name}", mode="exact").rows[0][0]


def test_retry_in_another_encoding_or_split_stores_no_row_twice(client, small_parts):
    client.query("CREATE TABLE client_encodings (x BIGINT, lane TEXT)")
    rows = pa.table({"x": [None, *range(2_999)], "lane": ["CHI-DAL", "A" * 40, None] * 1_000})
    first = client.insert("client_encodings", rows, "key")
    client.query("ALTER TABLE client_encodings ADD COLUMN cost DOUBLE PRECISION")
    for lane_type in (pa.large_string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string())):
        encoded = rows.cast(pa.schema({"x": pa.int16(), "lane": lane_type}))
        assert client.insert("client_encodings", encoded, "key") == first
    assert client.insert_batches("client_encodings", [rows[:7], rows[7:7], rows[7:]], "key") == first
    assert count_rows(client, "client_encodings") == 3_000


@pytest.mark.parametrize("order", [1, -1])
def test_single_request_and_parts_under_one_key_conflict(client, small_parts, order):
    table_name = f"client_conflicts_{order + 1}"
    client.query(f"CREATE TABLE {table_name} (lane TEXT)")
    lanes = pa.array(["A" * 400] * 100)
    first, retry = [lanes, lanes.dictionary_encode()][::order]
    client.insert(table_name, {"lane": first}, "key")
    with pytest.raises(draftmark.DraftmarkError) as error:
        client.insert(table_name, {"lane": retry}, "key")
    assert (error.value.code, count_rows(client, table_name)) == ("idempotency_conflict", 100)


def test_parts_hold_the_same_values_as_a_single_request(client):
    client.query("CREATE TABLE client_types (cost NUMERIC(8, 2), day DATE, is_paid BOOLEAN, x REAL, tags TEXT)")
    columns = {"cost": [Decimal("-12.34")], "day": [date(2027, 1, 5)], "is_paid": [True], "x": [1.1]}
    first = client.insert("client_types", columns | {"tags": ['["a"]']}, "key")
    assert client.insert("client_types", pd.DataFrame(columns | {"tags": [["a"]]}), "key") == first


def test_refusals_are_raised_with_their_codes(cluster, client):
    with pytest.raises(draftmark.DraftmarkError) as error:
        client.insert("client/absent", {"x": [1]})
    assert (error.value.code, error.value.retryable) == ("unknown_table", False)
    with (
        draftmark.connect(cluster.gateways[0].http_url, token="wrong") as stranger,
        pytest.raises(draftmark.DraftmarkError) as error,
    ):
        stranger.get_status()
    assert error.value.code == "unauthenticated"


def test_client_imports_no_server_library():
    script = (
        "import sys, draftmark; draftmark.connect; print({'numba', 'duckdb', 'sqlglot', 'aiohttp'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "set()\n"


def test_conflict_in_a_later_part_stores_nothing(client, monkeypatch):
    for module in (batching, connection):
        monkeypatch.setattr(module, "MAX_PART_ROW_COUNT", 10)
    client.query("CREATE TABLE client_grown (x BIGINT)")
    client.insert("client_grown", {"x": range(10)}, "key")
    client.insert("client_grown", {"x": range(20, 25)}, batching.derive_part_key("key", 2))
    with pytest.raises(draftmark.DraftmarkError) as error:
        client.insert("client_grown", {"x": range(60)}, "key")
    assert (error.value.code, count_rows(client, "client_grown")) == ("idempotency_conflict", 15)
    client.insert("client_grown", {"x": range(25)}, "key")
    assert count_rows(client, "client_grown") == 25


def test_insert_that_version_0_2_may_have_begun_is_refused(client, cluster, monkeypatch):
    client.query("CREATE TABLE client_upgrade (x BIGINT)")
    rows = pa.table({"x": range(30)})
    narrow_rows = rows.cast(pa.schema({"x": pa.int16()}))
    for key, sent_rows in {"narrow": rows, "large-0": rows[:10], "other-0": rows[:1]}.items():
        client.insert("client_upgrade", sent_rows, key)
    for module in (batching, connection):
        monkeypatch.setattr(module, "MAX_PART_BYTES", 80)
    for key, sent_rows in {"narrow": narrow_rows, "other": rows}.items():
        assert client.insert("client_upgrade", sent_rows, key).row_count == 30
    age_table(cluster, "client_upgrade", "0.2")
    for insert, sent_rows in ((client.insert, rows), (client.insert_batches, [rows])):
        with pytest.raises(draftmark.DraftmarkError, match="may have begun"):
            insert("client_upgrade", sent_rows, "large")
    assert count_rows(client, "client_upgrade") == 2 * 30 + 11


def test_key_is_sent_as_utf8_or_refused_at_once(cluster):
    with draftmark.connect(cluster.gateways[0].http_url, cluster.token, insert_retry_s=30) as client:
        client.query("CREATE TABLE client_keys (x BIGINT)")
        for key in ("a\n", "a ", "a" * 513):
            with pytest.raises(draftmark.DraftmarkError) as error:
                client.insert("client_keys", {"x": [1]}, key)
            assert error.value.code == "invalid_request"
        assert client.insert("client_keys", {"x": [1]}, "köln") == client.insert("client_keys", {"x": [1]}, "köln")
        assert client.find_used_keys(client.get_table("client_keys"), ["köln", "bonn"]) == {"köln"}


@pytest.mark.parametrize("prefix", ["/* a /* b */ SELECT */ ", "-- a\r", ";"])
def test_only_queries_are_repeated(cluster, prefix):
    url = cluster.gateways[0].http_url
    with (
        serve_lossy_proxy(url) as (proxy_url, _),
        draftmark.connect([proxy_url, url], cluster.token) as client,
        pytest.raises(draftmark.DraftmarkError, match="may have been executed"),
    ):
        client.query(f"{prefix}TRUNCATE client_absent")


@pytest.mark.parametrize(("url", "token"), [("127.0.0.1:1", "secret\r"), ("name:secret@127.0.0.1:x", "token")])
def test_errors_quote_no_credentials(url, token):
    with pytest.raises(draftmark.DraftmarkError) as error:
        draftmark.connect(f"http://{url}", token)
    assert "secret" not in str(error.value)


TIME, SUMMER_DAY = datetime(2027, 1, 2, 10, 30), date(2040, 7, 5)
OFFSET_TIMES = list(map(datetime.fromisoformat, ["2027-01-02T00:00+01:00", "2040-07-05T00:00+02:00"]))
CATEGORIES = [[f"{prefix}{n:02}" for n in range(100)] for prefix in "ab"]


@pytest.mark.parametrize(
    ("type_name", "rows", "expected"),
    [
        ("TEXT", pl.DataFrame({"x": [uuid.UUID(int=1)]}), [str(uuid.UUID(int=1))]),
        ("TEXT", {"x": pc.run_end_encode(pa.array(["a", "a", None]))}, ["a", "a", None]),
        ("TEXT", pd.DataFrame({"x": [{"a": 1}, {"a": 1.5, "b": 2}, np.nan]}), ['{"a":1}', '{"a":1.5,"b":2}', None]),
        ("TEXT", pd.DataFrame({"x": pd.period_range("2027-01", periods=1, freq="M")}), "pandas.period"),
        ("TEXT", {"x": pa.chunked_array(map(pd.Categorical, CATEGORIES))}, CATEGORIES[0] + CATEGORIES[1]),
        ("TEXT", {"x": [[("a", "b")], [("a", "b", "c"), ()], {b"a"}]}, ['[["a","b"]]', '[["a","b","c"],[]]', '["a"]']),
        ("TEXT", {"x": np.ma.array(["a", "b"], object, mask=[False, True])}, ["a", None]),
        ("TIMESTAMP", pd.DataFrame({"x": [TIME.date(), TIME]}), [datetime(2027, 1, 2), TIME]),
        ("TIMESTAMP", pd.DataFrame({"x": pd.Categorical([TIME.date(), TIME])}), [datetime(2027, 1, 2), TIME]),
        ("TIMESTAMP", {"x": deque([TIME.date(), TIME])}, [datetime(2027, 1, 2), TIME]),
        ("BIGINT", pd.DataFrame({"x": [10, 20]}).to_dict(), "sequence of values, got dict"),
        ("TEXT", {"x": "abc"}, "sequence of values, got str"),
        ("BIGINT", {"x": b"12"}, "sequence of values, got bytes"),
        ("TEXT", {"x": np.array([b"a\0b"])}, ["\\x610062"]),
        ("TEXT", {"x": np.array(["a\0b"])}, "NUL"),
        ("TEXT", {"x": [{8, 1}]}, ["[1,8]"]),
        ("FLOAT8", {"x": [np.float16(0.5), 2]}, [0.5, 2.0]),
        ("FLOAT8", {"x": [3, np.longdouble(0.5)]}, [3.0, 0.5]),
        ("TEXT", {"x": [3, Decimal("1.25"), None]}, ["3", "1.25", None]),
        ("TEXT", pd.DataFrame({"x": [Decimal("1.5"), Decimal("1.250"), np.nan]}), ["1.5", "1.250", None]),
        ("TEXT", {"x": [3, uuid.UUID(int=1)]}, "UUID, int are mixed"),
        ("TEXT", pd.DataFrame({"x": [uuid.UUID(int=1), np.nan]}), [str(uuid.UUID(int=1)), None]),
        ("FLOAT8", {"x": [3, np.complex64(1 + 2j)]}, "cannot be converted"),
        ("BIGINT", {"x": [Decimal("1.000"), 2**60 + 1]}, [1, 2**60 + 1]),
        ("TIMESTAMP", {"x": [np.datetime64(TIME), np.int64(1)]}, "datetime, int are mixed"),
        ("TIMESTAMP", pd.DataFrame({"x": [TIME, 1_799_000_000]}), "datetime, int are mixed"),
        ("DATE", pd.DataFrame({"x": pd.to_datetime([SUMMER_DAY]).tz_localize("Europe/Berlin")}), [SUMMER_DAY]),
        ("DATE", pd.DataFrame({"x": OFFSET_TIMES}), [TIME.date(), SUMMER_DAY]),
        ("DATE", {"x": pd.to_datetime([SUMMER_DAY, None]).date}, [SUMMER_DAY, None]),
    ],
)
def test_inserted_objects_are_unchanged_or_refused(client, type_name, rows, expected):
    table_name = f"t_{uuid.uuid4().hex}"
    client.query(f"CREATE TABLE {table_name} (x {type_name})")
    if isinstance(expected, str):
        with pytest.raises(draftmark.DraftmarkError, match=expected):
            client.insert(table_name, rows)
    else:  # Other values would conflict.
        assert client.insert(table_name, rows, "key") == client.insert(table_name, pa.table({"x": expected}), "key")


def test_data_frame_has_the_values_of_the_answer(client):
    client.query("CREATE TABLE client_answers (id BIGINT, x DOUBLE PRECISION, lane TEXT)")
    client.insert("client_answers", {"id": [2**53 + 1, None], "x": [9.5, 100.25], "lane": ["a", "b"]})
    sql = "SELECT id, MAX(x), MAX(lane) FROM client_answers GROUP BY id ORDER BY id"
    frame = client.query(sql, mode="exact").to_pandas()
    assert frame["id"].tolist() == [2**53 + 1, pd.NA]
    assert frame["max"].to_numpy().tolist() == [[9.5, "a"], [100.25, "b"]]


@pytest.mark.parametrize("row_count", [2, 2_000])
def test_decimal_mark_of_strings_does_not_apply_to_decimals(client, small_parts, row_count):
    client.query(f"CREATE TABLE client_marks_{row_count} (x NUMERIC(9, 3), y FLOAT8)")
    rows = {"x": [Decimal("1.250"), 2] * (row_count // 2), "y": ["0,5"] * row_count}
    client.insert(f"client_marks_{row_count}", rows)
    answer = client.query(f"SELECT MIN(x) FROM client_marks_{row_count}", mode="exact")
    assert answer.rows[0][0] == Decimal("1.25")


def test_retry_under_the_key_of_the_error_stores_no_row_twice(client, small_parts, monkeypatch):
    client.query("CREATE TABLE client_notes (x BIGINT)")
    rows, send_request = pa.table({"x": range(3_000)}), client._transport.send_request

    def fail_last_part(method, path, body=None, headers=None, **options):
        if headers and headers.get("Idempotency-Key", "").endswith("/2"):
            raise draftmark.DraftmarkError(ErrorCode.UNAVAILABLE, "interrupted")
        return send_request(method, path, body, headers, **options)

    with monkeypatch.context() as patch, pytest.raises(draftmark.DraftmarkError) as error:
        patch.setattr(client._transport, "send_request", fail_last_part)
        client.insert("client_notes", rows)
    (note,) = error.value.__notes__
    client.insert("client_notes", rows, note.split("'")[1])
    assert count_rows(client, "client_notes") == 3_000


def test_user_name_and_password_need_not_be_ascii(cluster, client):
    client.query("CREATE USER \"jörg\" PASSWORD 'größer als 密码' ROLE reader")
    with draftmark.connect(cluster.gateways[0].http_url, "jörg:größer als 密码") as user_client:
        assert user_client.query("SELECT 1").rows[0][0] == 1
    client.query('DROP USER "jörg"')


@pytest.mark.parametrize("name", ["client_{2027}", ".", "..", "client/%2E?#"])
def test_every_table_name_takes_inserts(client, name):
    client.query(f'CREATE TABLE "{name}" (x BIGINT)')
    assert client.insert(name, {"x": [1]}, "key").row_count == 1
    assert client.find_used_keys(client.get_table(name), ["key"]) == {"key"}
    client.query(f'DROP TABLE "{name}"')


FORKING_PROGRAM = """
import os, sys, draftmark
client = draftmark.connect(sys.argv[1], "token")
print(client.get_status()["port"], flush=True)
if os.fork() == 0:
    print(client.get_status()["port"], flush=True)
    client.close()
    os._exit(0)
os.wait()
print(client.get_status()["port"])
"""


def test_forked_process_has_its_own_connections():
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            body = b'{"port": %d}' % self.client_address[1]
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        command = [sys.executable, "-c", FORKING_PROGRAM, f"http://127.0.0.1:{server.server_port}"]
        parent_port, child_port, _ = subprocess.check_output(command, timeout=120).split()
        server.shutdown()
    assert child_port != parent_port


@pytest.mark.xfail(strict=True, raises=DraftmarkError, reason="a stale id cannot be told from a rename during the call")
def test_insert_that_loses_its_gateway_follows_an_earlier_rotation(client, monkeypatch):
    name = f"t_{uuid.uuid4().hex[:12]}"
    client.query(f"CREATE TABLE {name} (id BIGINT)")
    client.insert(name, {"id": [1]})
    for sql in (f"ALTER TABLE {name} RENAME TO {name}_old", f"CREATE TABLE {name} (id BIGINT)"):
        client.query(sql)

    def lose_connection(*arguments, **options):
        monkeypatch.undo()
        raise httpx.ReadError("the gateway was killed")

    monkeypatch.setattr(client._transport._get_http_client(), "request", lose_connection)
    assert client.insert(name, {"id": [2]}).row_count == 1
