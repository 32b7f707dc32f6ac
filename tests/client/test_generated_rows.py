"""Every client refuses a row whose generated column is undefined, before it stores any."""

import uuid

import numpy as np
import pytest

from draftmark.client import batching
from draftmark.client.kafka.decoding import RecordDecoder
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.notation import Notation


@pytest.fixture
def table(client):
    name = f"t_{uuid.uuid4().hex[:12]}"
    client.query(f"CREATE TABLE {name} (a BIGINT, b BIGINT, q BIGINT GENERATED ALWAYS AS (a / b) STORED)")
    return name


def count_rows(client, table):
    return client.query(f"SELECT COUNT(*) AS n FROM {table}", mode="exact").table["n"][0].as_py()


def test_load_stores_no_file_if_the_last_has_a_bad_row(client, run_command, table, tmp_path):
    (tmp_path / "1.csv").write_text("a,b\n1,1\n2,1\n")
    (tmp_path / "2.csv").write_text("a,b\n3,1\n4,0\n5,0\n")
    error = run_command("load", table, tmp_path, exit_code=1).stderr
    assert '2.csv: row 2, generated column "q": division by zero' in error
    assert count_rows(client, table) == 0


def test_insert_of_several_parts_stores_none_and_names_the_row(client, table):
    row_count = batching.MAX_PART_BYTES // 8
    divisors = np.ones(row_count, np.int64)
    divisors[-2] = 0
    with pytest.raises(DraftmarkError, match=f'row {row_count - 1}, generated column "q"') as error:
        client.insert(table, {"a": np.ones(row_count, np.int64), "b": divisors})
    assert (error.value.code, count_rows(client, table)) == (ErrorCode.INVALID_ROW, 0)
    with pytest.raises(DraftmarkError, match='row 2, generated column "q"'):
        client.insert(table, {"a": [1, 1], "b": [1, 0]})


def test_consumer_finds_the_records_with_an_undefined_or_given_value(client, table):
    values = [b'{"a": 1, "b": 1}'] * 40
    values[7], values[33] = b'{"a": 1, "b": 0}', b'{"a": 1, "b": 1, "q": 5}'
    tables, causes = RecordDecoder(Notation(decimal="point")).decode_values(client.get_table(table), values)
    assert (sum(map(len, tables)), list(causes)) == (38, [7, 33])
    assert causes[7] == 'the value, generated column "q": division by zero'
