"""Plain rows without LIMIT, over both protocols."""

import asyncio
import io
import itertools
from types import SimpleNamespace

import asyncpg
import connectorx
import numpy as np
import polars as pl
import psycopg
import pyarrow as pa
import pyarrow.csv
import pytest

import draftmark
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import exports, spools
from draftmark.gateway.api import QueryRequest
from draftmark.scan.preview import Preview
from draftmark.sql.aggregation import And, RowExpression, RowOrder
from tests.gateway.session import ARROW_CONTENT_TYPE, Session, assert_error
from tests.waiting import wait_until

ROW_COUNT = 240_000
IDS = np.arange(ROW_COUNT)


def create_rows(session):
    table = session.create_table("id BIGINT, lane TEXT, x DOUBLE PRECISION", "group_columns = 'lane'")
    for ids in np.array_split(IDS, 3):
        lanes = np.char.add("lane-", (ids % 50).astype(str))
        watermark = session.insert_columns(table, id=ids, lane=lanes, x=ids / 4)
        session.run_query(f"SELECT count(*) FROM {table}", min_watermark=watermark)  # Each batch has its own tick.
    return table


@pytest.fixture(scope="module")
def table(cluster):
    with Session(cluster.gateways[0].http_url, cluster.token) as session:
        return create_rows(session)


def read_arrow(session, sql, **fields):
    response = session.post("/v1/query", json={"sql": sql, **fields}, headers={"Accept": ARROW_CONTENT_TYPE})
    assert response.status_code == 200, response.text
    return pa.ipc.open_stream(response.content).read_all()


@pytest.mark.parametrize("mode", ["auto", "model", "exact"])
def test_every_row_arrives_once(session, table, mode):
    rows = read_arrow(session, f"SELECT * FROM {table}", mode=mode).sort_by("id")
    assert (rows["id"].to_numpy() == IDS).all() and (rows["x"].to_numpy() == IDS / 4).all()
    assert rows["lane"][-1].as_py() == "lane-49" and rows.schema.metadata[b"status"] == b"complete"


def test_narrow_rows_are_joined_to_long_texts(session, table):
    texts, text_length = session.create_table("lane TEXT, terms TEXT"), 60_000
    watermark = session.insert_columns(texts, lane=["lane-0", "lane-1"], terms=["a" * text_length, "b" * text_length])
    sql = f"SELECT terms FROM {table} JOIN {texts} USING (lane)"
    request = {"sql": sql, "min_watermark": watermark}
    with session.stream("POST", "/v1/query", json=request, headers={"Accept": ARROW_CONTENT_TYPE}) as response:
        assert response.status_code == 200, response.read()
        assert sum(map(len, response.iter_bytes())) // text_length >= ROW_COUNT // 25


def test_order_limit_and_offset(session, table):
    answer = session.run_query(f"SELECT id FROM {table} ORDER BY lane DESC, -x LIMIT 150000 OFFSET 20001")
    expected = sorted(IDS.tolist(), key=lambda each: (str(each % 50), each), reverse=True)[20_001:170_001]
    assert [each for (each,) in answer["rows"]] == expected
    assert len(session.run_query(f"SELECT 1 FROM {table} OFFSET 239990")["rows"]) == 10
    assert session.run_query(f"SELECT id FROM {table} WHERE id < 0 ORDER BY id")["rows"] == []


def test_join_and_row_expression(session, table):
    sql = f"SELECT id, name FROM {table} JOIN (VALUES ('lane-1', 'one')) v(lane, name) USING (lane) WHERE id % 3 = 0"
    assert sorted(session.run_query(sql)["rows"]) == [[each, "one"] for each in range(51, ROW_COUNT, 150)]


def test_copy_over_http(session, table):
    response = session.post_query(f"COPY (SELECT id, lane FROM {table} ORDER BY id) TO STDOUT (FORMAT csv, HEADER);")
    assert (response.headers["Content-Type"], response.headers["Draftmark-Status"]) == (
        "text/csv; charset=utf-8",
        "complete",
    )
    assert (pyarrow.csv.read_csv(io.BytesIO(response.content))["id"].to_numpy() == IDS).all()
    assert_error(session.post_query(f"COPY {table} FROM STDIN"), 400, "unsupported", "draftmark load")


def test_portal_and_copy_over_postgres(cluster, table):
    with psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True) as connection:
        cursor = connection.execute(f"SELECT id FROM {table} WHERE id >= %s", [5], binary=True)
        assert (cursor.statusmessage, sum(row[0] for row in cursor)) == (f"SELECT {ROW_COUNT - 5}", IDS[5:].sum())
        connection.execute("SET draftmark.answer_columns = off")
        with cursor.copy(f"COPY {table} (id) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["int8"])
            assert sum(each for (each,) in copy.rows()) == IDS.sum()
        with pytest.raises(psycopg.DataError, match="division by zero"):
            connection.execute(f"SELECT 1 / (id - {ROW_COUNT - 1}), * FROM {table} ORDER BY id")
        assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (ROW_COUNT,)


def test_suspended_portal_and_python_client(cluster, table):
    async def fetch_batches():
        connection = await asyncpg.connect(cluster.gateways[0].postgres_url)
        async with connection.transaction():
            cursor = await connection.cursor(f"SELECT id, lane FROM {table}")
            batches = [await cursor.fetch(row_count) for row_count in (1, 99_999, 140_000, 1)]
        await connection.close()
        return batches

    batches = asyncio.run(fetch_batches())
    assert list(map(len, batches)) == [1, 99_999, 140_000, 0]
    assert sum(row["id"] for batch in batches for row in batch) == IDS.sum()
    with draftmark.connect(cluster.gateways[0].http_url, token=cluster.token) as client:
        assert client.query(f"SELECT * FROM {table}").to_arrow().num_rows == ROW_COUNT


def test_error_after_the_first_rows_breaks_the_response(session, table):
    with pytest.raises(Exception, match=r"incomplete|reset"):
        session.post_query(f"SELECT 1 / (id - {ROW_COUNT - 1}), * FROM {table} ORDER BY id")


def test_stream_keeps_its_watermark_and_survives_a_lost_cursor(cluster, session, open_gateway, monkeypatch):
    monkeypatch.setattr(exports, "SUBSCAN_ROW_COUNT", 1)
    monkeypatch.setattr(exports, "PAGE_BYTES", 1000)
    table, read_cursor, attempts = create_rows(session), exports._Export._read_cursor, []

    async def fail_every_other_cursor(export, request, cost):
        result = await read_cursor(export, request, cost)
        attempts.append((request.shard_id, request.after_tick))
        if attempts.count(attempts[-1]) == 1:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the node failed before its last page")
        return result

    monkeypatch.setattr(exports._Export, "_read_cursor", fail_every_other_cursor)

    async def read_ids():
        async with open_gateway() as gateway:
            user = await gateway.authenticate_token(cluster.token)
            result = await gateway.execute_statement(QueryRequest(f"SELECT id FROM {table}", mode="exact"), user)
            first_attempt_count = len(attempts)
            await asyncio.to_thread(session.run_query, f"INSERT INTO {table} SELECT * FROM {table} WHERE id < 999")
            await asyncio.to_thread(session.run_query, f"ALTER TABLE {table} RENAME id TO renamed")
            tables = [result.table, *[rows async for rows in result.more_rows]]
            assert len(attempts) > first_attempt_count
            return pa.concat_tables(tables)["id"].to_numpy()

    assert (np.sort(asyncio.run(read_ids())) == IDS).all()


def test_abandoned_and_idle_streams_free_their_slots(cluster, table, open_gateway, monkeypatch):
    monkeypatch.setattr(exports, "MAX_EXPORT_COUNT", 1)

    async def run_exports():
        async with open_gateway() as gateway:
            user, request = await gateway.authenticate_token(cluster.token), QueryRequest(f"SELECT * FROM {table}")
            result = await gateway.execute_statement(request, user)
            with pytest.raises(DraftmarkError, match="streamed queries in progress"):
                await gateway.execute_statement(request, user)
            del result
            await wait_until(lambda: not gateway._exporter.limit.used, 30)
            monkeypatch.setattr(exports, "IDLE_TIMEOUT_S", 0)
            result = await gateway.execute_statement(request, user)
            await wait_until(lambda: not gateway._exporter.limit.used, 30)
            with pytest.raises(DraftmarkError, match="read no row"):
                await anext(result.more_rows)

    asyncio.run(run_exports())


@pytest.mark.parametrize("distinct_count", [1, 7, 10**9])
def test_external_sort(tmp_path, monkeypatch, distinct_count):
    for name, value in {"RUN_BYTES": 3000, "MAX_MERGED_RUN_COUNT": 3, "_RUN_PAGE_BYTES": 1000}.items():
        monkeypatch.setattr(spools, name, value)
    random = np.random.default_rng(3)
    keys = pa.array(random.integers(distinct_count, size=5000).astype(str), mask=random.random(5000) < 0.1)
    rows, order = (
        pa.table({"key": keys, "id": IDS[:5000]}),
        RowOrder(RowExpression("column", "text", "key"), True, False),
    )
    sorter = spools.ExternalSorter(Preview(("key", "id"), And(), 2**62, (order,)), tmp_path)
    for start in range(0, 5000, 90):
        sorter.add_rows(rows[start : start + 90])
    result = pa.concat_tables(sorter.read_sorted_rows())
    assert result["key"].equals(rows.sort_by([("key", "descending")])["key"])
    assert result.sort_by("id").equals(rows)


@pytest.mark.parametrize("is_descending", [False, True])
def test_merge_of_tied_rows_returns_a_page_in_each_pass(tmp_path, monkeypatch, is_descending):
    for name, value in {"RUN_BYTES": 100_000, "_RUN_PAGE_BYTES": 16_000}.items():
        monkeypatch.setattr(spools, name, value)
    rows = pa.table({"key": np.random.default_rng(5).integers(3, size=50_000), "id": IDS[:50_000]})
    order = RowOrder(RowExpression("column", "integer", "key"), is_descending, False)
    sorter = spools.ExternalSorter(Preview(("key", "id"), And(), 2**62, (order,)), tmp_path)
    for start in range(0, len(rows), 1000):
        sorter.add_rows(rows[start : start + 1000])
    pages = list(itertools.islice(sorter.read_sorted_rows(), 100))
    result = pa.concat_tables(pages)
    assert result["key"].to_pylist() == sorted(rows["key"].to_pylist(), reverse=is_descending)
    assert result.sort_by("id").equals(rows)


def test_spool_leaves_a_reserve_that_follows_the_size_of_its_disk(tmp_path, monkeypatch):
    usage = SimpleNamespace(total=900 << 20, free=890 << 20)
    monkeypatch.setattr(spools.shutil, "disk_usage", lambda path: usage)
    spool = spools.Spool(tmp_path, max_memory_bytes=1)
    spool.write_page(memoryview(bytes(1000)))
    usage.free = 1 << 20
    with pytest.raises(DraftmarkError, match="free space in its cache directory"):
        spool.write_page(memoryview(bytes(1000)))


@pytest.mark.parametrize("mode", ["auto", "model", "exact"])
def test_rows_are_those_of_the_from_table_beside_a_larger_one(session, table, mode):
    small = session.create_table("id BIGINT, lane TEXT, note TEXT")
    watermark = session.insert_columns(small, id=[5, ROW_COUNT + 1], lane=["lane-5", "none"], note=["a", "b"])
    totals = f"(SELECT lane, count(*) AS n FROM {table} GROUP BY 1) totals"
    for sql, expected in [
        (f"SELECT id FROM {small} LEFT JOIN {totals} USING (lane) ORDER BY 1", [5, ROW_COUNT + 1]),
        (f"SELECT note FROM {small} WHERE id > (SELECT max(id) FROM {table})", ["b"]),
        (f"SELECT id FROM {small} WHERE lane NOT IN (SELECT DISTINCT lane FROM {table})", [ROW_COUNT + 1]),
    ]:
        assert [row[0] for row in session.run_query(sql, mode=mode, min_watermark=watermark)["rows"]] == expected


def test_rows_of_the_query_log_are_not_read_from_a_stored_table(session, table):
    session.run_query(marker := f"SELECT max(x) FROM {table}")
    sql = f"SELECT sql FROM draftmark_queries WHERE (SELECT count(*) FROM {table}) > 0"
    assert [marker] in [row[:1] for row in session.run_query(sql, mode="exact")["rows"]]


def test_retention_of_the_smaller_table_is_stated(session, table):
    small = session.create_table("lane TEXT", "retention = '1 day'")
    watermark = session.insert_columns(small, lane=["lane-5"])
    sql = f"SELECT count(*) FROM {small} WHERE lane IN (SELECT lane FROM {table} GROUP BY 1)"
    answer = session.run_query(sql, min_watermark=watermark)
    assert answer["rows"][0][0] == 1 and answer.get("retained_since") is not None


def test_every_page_omits_the_bounds_without_answer_columns(cluster, table):
    sql = f"SELECT id, (SELECT count(*) FROM {table}) AS total, x FROM {table} ORDER BY id"
    expected = [(each, ROW_COUNT, each / 4) for each in range(ROW_COUNT)]
    with psycopg.connect(cluster.gateways[0].postgres_url, options="-c draftmark.answer_columns=off") as connection:
        assert connection.execute(sql).fetchall() == expected
        with connection.cursor().copy(f"COPY ({sql}) TO STDOUT") as copy:
            copy.set_types(["int8", "int8", "float8"])
            assert list(copy.rows()) == expected


def test_connectorx_gets_the_exact_range_and_count_of_plain_rows(cluster, table):
    url, sql = cluster.gateways[0].postgres_url, f"SELECT id, x FROM {table} WHERE id % 7 < 3 AND x > 10.1"
    expected = IDS[(IDS % 7 < 3) & (IDS > 40.4)]
    frame = pl.read_database_uri(sql, url, engine="connectorx", partition_on="id", partition_num=4)
    assert np.array_equal(np.sort(frame["id"].to_numpy()), expected)
    assert np.array_equal(np.sort(connectorx.read_sql(url, sql)["id"].to_numpy()), expected)
