"""Model sets may share models, with the same answers, and release them."""

import gc
import weakref

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TextCondition, TopGroups
from tests.model.model_helpers import SCHEMA, assert_groups_close, compute_truth, generate_rows, list_groups
from tests.model.model_sets import sample_model, train_model

LANE, DEPOT = ColumnKey("lane"), ColumnKey("depot")
MEASURES = (Measure("count"), Measure("sum", "weight"))
SOME_LANES = TextCondition("lane", "in", ("lane-1/0", "lane-2/3", "lane-1/7", "lane-1/11", "absent"))
AGGREGATIONS = [
    Aggregation(predicate, keys, MEASURES)
    for predicate in (And(), SOME_LANES)
    for keys in ((LANE,), (DEPOT,), (LANE, DEPOT))
]


def generate_tick_rows(tick):
    """Return rows whose lanes, except NULL, occur in no other tick."""
    rows = generate_rows(tick, 200)
    return rows.set_column(1, "lane", pc.binary_join_element_wise(rows["lane"].cast("string"), str(tick), "/")).cast(
        rows.schema
    )


def test_overlapping_model_sets_answer_for_their_own_rows():
    tick_rows = [generate_tick_rows(tick) for tick in range(12)]
    models = [sample_model(SCHEMA, rows, 1.0) for rows in tick_rows]
    # The last two combine models whose codes come from different dictionaries.
    tick_slices = [*(slice(tick, tick + 3) for tick in range(10)), slice(0, 12, 5), slice(0, 12)]
    model_sets = [ModelSet(SCHEMA, models[ticks]) for ticks in tick_slices]
    for model_set, ticks in zip(model_sets, tick_slices, strict=True):
        for aggregation in AGGREGATIONS:
            groups = list_groups(model_set.estimate_groups(aggregation, 0.95))
            actual = {key: [estimate for estimate, _, _ in cells] for key, cells in groups.items()}
            assert_groups_close(actual, compute_truth(SCHEMA, pa.concat_tables(tick_rows[ticks]), aggregation))


def test_pooled_samples_do_not_depend_on_earlier_model_sets():
    def open_delta(tick):
        return sample_model(SCHEMA, generate_tick_rows(tick % 3), 0.5, tick)

    models = [open_delta(tick) for tick in range(5)]
    aggregation = Aggregation(RangeCondition("weight", ((50.0, None),)), (LANE,), (*MEASURES, Measure("avg", "margin")))
    # Deltas are appended, an older view is queried, and deltas are replaced and dropped.
    for ticks in ([0, 1, 2], [0, 1, 2, 3], [0, 1], [0, 1, 2, 3, 4], [0, 2, 4], [0, 2], [2, 3, 4]):
        reused, fresh = (
            list_groups(ModelSet(SCHEMA, each).estimate_groups(aggregation, 0.95))
            for each in ([models[tick] for tick in ticks], list(map(open_delta, ticks)))
        )
        assert_groups_close(reused, fresh)


def test_deleted_models_are_freed_without_the_cycle_collector():
    rows = generate_rows(1, 3000)
    models = [train_model(SCHEMA, rows), sample_model(SCHEMA, rows, 0.3), sample_model(SCHEMA, rows, 0.3, 1)]
    top_lanes = Aggregation(RangeCondition("weight", ((50.0, None),)), (LANE,), MEASURES, TopGroups(1, 3))

    def run_queries():
        model_set = ModelSet(SCHEMA, models)
        for aggregation in (*AGGREGATIONS, top_lanes):
            model_set.estimate_groups(aggregation, 0.95)

    run_queries()  # Compiling a kernel leaves cycles of its own.
    gc.collect()
    gc.disable()
    try:
        run_queries()
        references = [weakref.ref(model) for model in models[:2]]
        del models[:2]
        assert [reference() for reference in references] == [None, None]
    finally:
        gc.enable()
