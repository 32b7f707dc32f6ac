"""Windows of up to a trillion rows, built from real pieces that stand for many copies of their rows."""

import numpy as np
import pytest

from draftmark.model.leaf_training import pieces, sketch_union
from draftmark.model.leaf_training.merger import WindowMerger
from draftmark.model.leaf_training.outliers import choose_outlier_limits
from draftmark.model.leaf_training.shard_fit import fit_piece, sketch_rows
from draftmark.model.leaf_training.sketch import decode_sketch, merge_sketches
from draftmark.model.model_set import ModelSet, open_model
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition
from experiments.scaled_models import scale_piece, scale_sketch
from tests.model.model_helpers import (
    HOUR_US,
    SCHEMA,
    START_US,
    compute_truth,
    generate_rows,
    list_groups,
    list_misses,
    split_rows,
    train_file,
)

EXPONENT = 24
ROWS = generate_rows(1, 60_000)
LATE_ROWS = generate_rows(2, 5, first_hour=240, hour_count=1)
MEASURES = (Measure("count", None), Measure("sum", "weight"), Measure("sum", "margin"))


def select_hours(first_hour, last_hour):
    return RangeCondition("ts", ((START_US + first_hour * HOUR_US, START_US + last_hour * HOUR_US),))


@pytest.fixture(scope="module")
def model_set():
    """2**EXPONENT copies of ROWS, and LATE_ROWS once."""
    sources = [*((shard, EXPONENT) for shard in split_rows(ROWS, 3)), (LATE_ROWS, 0)]
    merger = WindowMerger(SCHEMA, is_settled=True, max_bytes=20e6)
    for index, (rows, exponent) in enumerate(sources):
        merger.add_sketch(index, scale_sketch(SCHEMA, sketch_rows(SCHEMA, [rows]), exponent))
    merger.plan_layout()
    for index, (rows, exponent) in enumerate(sources):
        merger.add_piece(index, scale_piece(fit_piece(SCHEMA, merger.get_layout(index), [rows]), exponent))
    return ModelSet(SCHEMA, [open_model(merger.build_model())])


def test_count_is_exact_and_size_is_limited(model_set):
    row_count = (ROWS.num_rows << EXPONENT) + LATE_ROWS.num_rows
    estimates = model_set.estimate_groups(Aggregation(And(), (), MEASURES[:1]), 0.95)
    assert row_count > 1e12 and list_groups(estimates) == {(): [(row_count,) * 3]}
    assert 10e6 < model_set.models[0].size_bytes < 21e6


@pytest.mark.parametrize(
    ("predicate", "group_keys", "tolerance"),
    [
        (And(), (ColumnKey("depot"),), 1e-6),
        (select_hours(12, 24), (ColumnKey("depot"),), 1e-3),
        (RangeCondition("weight", ((100.0, None),)), (), 0.01),
        (And((RangeCondition("weight", ((100.0, None),)), RangeCondition("pieces", ((6, None),)))), (), 0.03),
    ],
)
def test_answers_scale_with_the_rows(model_set, predicate, group_keys, tolerance):
    aggregation = Aggregation(predicate, group_keys, MEASURES)
    groups = list_groups(model_set.estimate_groups(aggregation, 0.95))
    for key, values in compute_truth(SCHEMA, ROWS, aggregation).items():
        estimates = [cell[0] / 2**EXPONENT for cell in groups[key]]
        assert estimates == pytest.approx(values, rel=tolerance)


@pytest.mark.parametrize("group_keys", [(), (ColumnKey("lane"),), (ColumnKey("status"),)])
def test_a_few_rows_are_not_rounded_away(model_set, group_keys):
    measures = (*MEASURES, Measure("avg", "weight"))
    misses, cell_count = list_misses(model_set, LATE_ROWS, Aggregation(select_hours(200, 300), group_keys, measures))
    assert cell_count and not misses


def test_quantiles_and_outliers_are_bounded():
    weights = np.where(np.arange(ROWS.num_rows) < 200, 1e12, ROWS["weight"].to_numpy())
    message = sketch_rows(SCHEMA, [ROWS.set_column(5, "weight", [weights])])
    small, large = (decode_sketch(SCHEMA, scale_sketch(SCHEMA, message, exponent)) for exponent in (0, EXPONENT))
    assert "weight" in choose_outlier_limits(SCHEMA, small) and not choose_outlier_limits(SCHEMA, large)
    merged, _ = merge_sketches(SCHEMA, [large] * 3, max_quantile_count=1000)
    assert len(merged.quantiles) - merged.quantile_starts[1] < 1100


def test_sketches_merged_early_give_an_honest_model(monkeypatch):
    monkeypatch.setattr(sketch_union, "_MAX_PENDING_BYTES", 200_000)
    model_set = ModelSet(SCHEMA, [open_model(train_file(SCHEMA, ROWS, shard_count=8))])
    for predicate in (And(), RangeCondition("weight", ((100.0, None),))):
        aggregation = Aggregation(predicate, (ColumnKey("lane"), ColumnKey("depot")), MEASURES)
        misses, cell_count = list_misses(model_set, ROWS, aggregation)
        assert len(misses) <= 0.01 * cell_count


def test_model_does_not_depend_on_the_key_slices(monkeypatch):
    expected = open_model(train_file(SCHEMA, ROWS)).records
    monkeypatch.setattr(pieces, "_MIN_SLICE_SIZE", 100)
    assert np.array_equal(open_model(train_file(SCHEMA, ROWS)).records, expected)
