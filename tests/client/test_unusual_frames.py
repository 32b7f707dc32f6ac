"""Inputs whose values Arrow would change or omit."""

import uuid
from datetime import datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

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
