"""Inputs whose values a client could change or omit."""

import io
import json
import uuid
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import fastavro
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from draftmark.cli import load
from draftmark.client.kafka.avro import AvroConverter
from draftmark.errors import DraftmarkError


@pytest.fixture
def table(client):
    name = f"t_{uuid.uuid4().hex[:12]}"
    client.query(f"CREATE TABLE {name} (id BIGINT, month BIGINT, label TEXT, t TIMESTAMP)")
    return name


def read_column(client, table, name):
    return client.query(f"SELECT {name} FROM {table} ORDER BY 1", mode="exact").table[name].to_pylist()


def test_index_that_is_only_in_the_metadata_is_refused(client, run_command, table, tmp_path):
    frame = pd.DataFrame({"month": [1, 1, 2], "label": list("abc")}, pd.RangeIndex(100, 103, name="id"))
    with pytest.raises(DraftmarkError, match="reset_index"):
        client.insert(table, pa.Table.from_pandas(frame))
    frame.to_parquet(tmp_path / "dataset", partition_cols=["month"])
    assert "reset_index" in run_command("load", table, tmp_path / "dataset", exit_code=1).stderr
    frame.to_parquet(tmp_path / "whole.parquet")
    run_command("load", table, tmp_path / "whole.parquet")
    assert read_column(client, table, "id") == [100, 101, 102]


def test_times_with_a_unit_multiplier_keep_their_values(client, table):
    times = np.array(["2027-01-05T10:00:07"], "datetime64[s]").astype("datetime64[10s]")
    for values in (times, list(times)):
        client.insert(table, {"t": values})
    assert read_column(client, table, "t") == [datetime(2027, 1, 5, 10)] * 2


def test_empty_slice_among_the_batches_is_skipped(client, table):
    batch = pa.record_batch({"id": [1, 2, 3], "label": list("abc")})
    client.insert(table, pa.Table.from_batches([batch, batch.slice(3), batch]))
    assert read_column(client, table, "id") == [1, 1, 2, 2, 3, 3]


def test_min_watermark_in_another_spelling_does_not_hide_the_clients_insert(client, table, monkeypatch):
    watermark, bodies, send_request = client.insert(table, {"id": [1]}).watermark, [], client._transport.send_request
    monkeypatch.setattr(client._transport, "send_request", lambda *a, **k: bodies.append(a[2]) or send_request(*a, **k))
    earlier = (datetime.fromisoformat(watermark) - timedelta(minutes=1)).astimezone(timezone(timedelta(hours=14)))
    client.query(f"SELECT count(*) FROM {table}", min_watermark=earlier.isoformat())
    assert json.loads(bodies[0])["min_watermark"] == watermark


def test_empty_partition_value_is_an_empty_text(client, run_command, table, tmp_path):
    for index, name in enumerate(["label=/month=", "label=__HIVE_DEFAULT_PARTITION__/month=1"]):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "part.csv").write_text(f"id\n{index}\n")
    for _ in range(2):
        run_command("load", table, tmp_path)
    rows = client.query(f"SELECT id, label, month FROM {table} ORDER BY 1", mode="exact").rows
    assert list(map(list, rows)) == [[0, "", None], [1, None, 1]]


def test_table_of_a_concurrent_load_is_refused_if_it_would_change_values(client, run_command, tmp_path, monkeypatch):
    name, create_table = f"t_{uuid.uuid4().hex[:12]}", load._create_table

    def create_second(*arguments):
        client.query(f"CREATE TABLE {name} (zip BIGINT, n BIGINT)")
        return create_table(*arguments)

    monkeypatch.setattr(load, "_create_table", create_second)
    (tmp_path / "zips.csv").write_text("zip,n\n00501,1\n")
    assert "these files need TEXT" in run_command("load", "--create", name, tmp_path, exit_code=1).stderr


@pytest.mark.parametrize(("avro_type", "value"), [("float", 2**30), ("double", 2**62), ("float", 2.675)])
def test_whole_avro_float_keeps_its_digits(avro_type, value):
    schema = {"type": "record", "name": "r", "fields": [{"name": "x", "type": ["null", avro_type]}]}
    fastavro.schemaless_writer(stream := io.BytesIO(), schema, {"x": float(value)})
    text = AvroConverter(json.dumps(schema), "").convert_value(stream.getvalue())
    assert json.loads(text, parse_float=Decimal)["x"] == Decimal(str(value))
