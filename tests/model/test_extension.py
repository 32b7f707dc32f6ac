"""Adds rows to a window through its checkpoint, and compares the result with the rows."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from draftmark.bench.accuracy import answer_from_models
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.training.blocks import DENSITY_FAMILY
from draftmark.model.training.drift import EXTRAPOLATED_GROWTH
from draftmark.model.training.outliers import find_outliers
from draftmark.model.training.reports import decode_slices, report_rows
from draftmark.model.training.sizing import choose_limits
from draftmark.model.training.window_training import WindowMerger, answer_request
from draftmark.node.checkpoint_store import CheckpointStore
from tests.model.model_helpers import SCHEMA, generate_rows, split_rows

MAX_BYTES = 1_000_000


def train_rows(rows, base=None, schema=SCHEMA):
    limits = msgspec.structs.replace(choose_limits(schema, len(rows), MAX_BYTES, 2, False), rounding_ratio=1e-10)
    merger, shards = WindowMerger(schema, limits), split_rows(rows, 2)
    for seed, shard in enumerate(shards):
        merger.add_summary(answer_request(merger.request_summaries(), [shard], seed))
    request = merger.request_reports(base, 2 * MAX_BYTES)
    for seed, shard in enumerate(shards):
        merger.add_report(answer_request(request, [shard], seed))
    return merger


def replace_column(rows, name, values):
    return rows.set_column(rows.column_names.index(name), name, values).cast(rows.schema)


def generate_step(step, hour_step=10):
    """Return rows of the next hours, late rows, rows of a new lane and status, and an outlier."""
    new_keys = generate_rows(50 + step, 300, step * hour_step, 10)
    for name in ("lane", "status"):
        new_keys = replace_column(new_keys, name, pa.array([f"new-{step}"] * 300))
    outlier = replace_column(generate_rows(70 + step, 1), "weight", pa.array([1e15]))
    late = generate_rows(30 + step, 500, 0, 10 + max(step * hour_step, 0))
    return pa.concat_tables([generate_rows(step, 40_000, step * hour_step, 10), new_keys, late, outlier])


@pytest.mark.parametrize(("hour_step", "time_column"), [(10, "ts"), (0, "ts"), (-10, "ts"), (0, None)])
def test_extended_window_has_the_sums_of_all_its_rows(hour_step, time_column, tmp_path):
    schema = msgspec.structs.replace(SCHEMA, time_column=time_column)
    steps, checkpoint = [generate_step(step, hour_step) for step in range(6)], None
    for rows in steps:
        merger = train_rows(rows, checkpoint, schema)
        assert merger.is_extension == (checkpoint is not None)
        checkpoint = CheckpointStore(tmp_path).write_checkpoint(merger)
    plan, totals = checkpoint.read_state().plan, checkpoint.read_totals()
    expected = report_rows(schema, plan, steps, 0)
    for block_slice, block in decode_slices(plan, expected):
        block_id = block_slice.block_id
        pairs = list(zip(block_slice.select_sums(checkpoint.read_block(block_id)), block, strict=True))
        # The products of a density replace NULL with each report's own mean.
        for sums, expected_sums in pairs[: 2 if block_id[0] == DENSITY_FAMILY else None]:
            np.testing.assert_allclose(sums, expected_sums, rtol=1e-3 * (sums.ndim > 2), atol=0.1)
    for actual, reference in zip(
        totals.statistics + totals.exact_totals, expected.statistics + expected.exact_totals, strict=True
    ):
        for values, expected_values in zip(actual, reference, strict=True):
            np.testing.assert_allclose(values, expected_values, rtol=1e-9, atol=1e-9)
    model, rows = open_model(merger.build_model()), pa.concat_tables(steps)
    outlier_count = find_outliers(rows, plan.outlier_limits).sum()
    assert model.row_count == len(rows) and model.outliers.row_count == outlier_count >= len(steps)
    assert all(table.row_counts.sum() == len(rows) - outlier_count for table in model.key_tables)
    assert model.size_bytes < 2.2 * MAX_BYTES
    sample, counts = model.mixture.sample, model.mixture.time_bins.counts
    np.testing.assert_allclose(sample.bin_starts[1:] / len(sample.times), counts.cumsum() / counts.sum(), atol=0.02)


@pytest.mark.parametrize(
    ("name", "convert"),
    [
        ("weight", lambda values: pc.multiply(values, 30)),
        ("weight", lambda values: pc.multiply(values, 1e9)),
        ("weight", lambda values: pa.array([None, *values.to_pylist()[1:]])),
        ("lane", lambda values: pa.array(["lane-299"] * len(values))),
        ("status", lambda values: pa.array(np.char.zfill(np.arange(len(values)).astype(str), 80))),
    ],
    ids=["drift", "outliers", "first NULL", "burst of a small key", "identifiers"],
)
def test_rows_that_do_not_fit_the_structure_get_their_own_window(name, convert):
    rows = generate_step(1)
    merger = train_rows(replace_column(rows, name, convert(rows[name])), train_rows(generate_step(0)).save_checkpoint())
    assert not merger.is_extension and open_model(merger.build_model()).row_count == len(rows)


def generate_numbered_step(step, direction=1):
    rows = generate_rows(step, 40_000, 10 * step, 10).sort_by("ts")
    return replace_column(rows, "pieces", pa.array(10**7 + direction * (40_000 * step + np.arange(len(rows)))))


@pytest.mark.parametrize("direction", [1, -1])
def test_window_with_an_identifier_is_extended_within_its_extrapolated_bins(direction):
    checkpoint = None
    for step in range(EXTRAPOLATED_GROWTH - 1):
        merger = train_rows(generate_numbered_step(step, direction), checkpoint)
        assert merger.is_extension == (step > 0)
        checkpoint = merger.save_checkpoint()
    models = ModelSet(SCHEMA, [open_model(merger.build_model())])
    for row_count in (15_000, 130_000, 250_000):
        sql = f"SELECT COUNT(*) FROM {SCHEMA.name} WHERE pieces BETWEEN {{}} AND {{}}"
        sql = sql.format(*sorted((10**7, 10**7 + direction * (row_count - 1))))
        _, low, high = answer_from_models(SCHEMA, models, sql, 0.99)[0].to_pylist()[0].values()
        assert 0.95 * row_count < low <= row_count <= high < 1.05 * row_count
    assert not train_rows(generate_numbered_step(EXTRAPOLATED_GROWTH + 1, direction), checkpoint).is_extension


def test_drift_without_a_trend_prevents_extensions():
    rows = generate_step(0).sort_by("ts")
    quarters = np.arange(len(rows)) * 4 // len(rows)
    assert train_rows(replace_column(rows, "pieces", pa.array(np.array([1, 9, 5, 7])[quarters]))).is_drifting
    assert train_rows(replace_column(rows, "status", pa.array(quarters.astype(str)))).is_drifting
    assert not train_rows(rows).is_drifting


def test_checkpoint_serves_repeated_jobs_but_no_other_group_columns():
    checkpoint, rows = train_rows(generate_step(0)).save_checkpoint(), generate_step(1)
    assert train_rows(rows, checkpoint).build_model() == train_rows(rows, checkpoint).build_model()
    assert not train_rows(rows, checkpoint, SCHEMA.replace_group_columns(("lane",))).is_extension
