"""Which controls a table learns, and when."""

from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.controller.learning import (
    MAX_MEASURE_COUNT,
    MAX_UNUSED_US,
    MIN_DELAY_US,
    MIN_WIDE_ANSWER_COUNT,
    RETRAINED_ROWS_PER_CORE_S,
    ControlLearner,
)
from draftmark.controller.model_messages import ControlDemand
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView
from draftmark.model.fitting.learned_controls import LearnedMeasure
from draftmark.sql.aggregation import RangeCondition

SCHEMA = TableSchema("t", (Column("x", ColumnType.BIGINT),), "id")
START_TICK = 10**15
VIEW = TableView((ModelRecord(RowRange(Cut(0), Cut(1), 1000 * RETRAINED_ROWS_PER_CORE_S), ModelKind.WINDOW, None),))


def create_measure(limit):
    return LearnedMeasure(RangeCondition("x", ((limit, None),)))


def report_answers(learner, limit, wide_count=MIN_WIDE_ANSWER_COUNT, owner_id="ann"):
    learner.record_demand(ControlDemand("id", create_measure(limit), owner_id, wide_count))


def optimize_view(learner, view, tick, schema=SCHEMA):
    learner.request_optimize("id", tick)
    return replace(view, learned_controls=learner.choose_records(schema, view, tick, 0))


def test_background_retraining_waits_for_its_cpu_budget():
    for core_count, delay_us in ((1, 1000_000_000), (1000, MIN_DELAY_US)):
        report_answers(learner := ControlLearner(), 1)
        for tick in (START_TICK, START_TICK + delay_us - 1):
            assert learner.choose_records(SCHEMA, VIEW, tick, core_count) == ()
        assert len(learner.choose_records(SCHEMA, VIEW, START_TICK + delay_us, core_count)) == 1


def test_without_a_budget_only_optimize_table_learns():
    report_answers(learner := ControlLearner(), 1)
    for tick in (START_TICK, START_TICK + 3_600_000_000):
        assert learner.choose_records(SCHEMA, VIEW, tick, 0) == ()
    assert optimize_view(learner, VIEW, tick).list_controls() == (create_measure(1),)


def test_each_user_must_repeat_a_measure_to_read_it():
    report_answers(learner := ControlLearner(), 1)
    for owner_id in ("bob", "eve"):
        for limit in (1, 2):
            report_answers(learner, limit, MIN_WIDE_ANSWER_COUNT - 1, owner_id)
    view = optimize_view(learner, VIEW, START_TICK)
    assert [(each.control, each.owner_ids) for each in view.learned_controls] == [(create_measure(1), {"ann"})]
    report_answers(learner, 1, 1, "bob")
    assert optimize_view(learner, view, START_TICK + 1).learned_controls[0].owner_ids == {"ann", "bob"}


def test_most_frequent_measures_fill_the_slots_despite_many_that_never_repeat():
    learner = ControlLearner()
    for limit in range(20):
        report_answers(learner, limit, 100 - limit)
    for limit in range(100, 20_000):
        report_answers(learner, limit, 1)
    expected = tuple(map(create_measure, range(MAX_MEASURE_COUNT)))
    assert optimize_view(learner, VIEW, START_TICK).list_controls() == expected
    columns = (*SCHEMA.columns, *(Column(f"c{index}", ColumnType.DOUBLE) for index in range(29)))
    assert (
        optimize_view(learner, VIEW, START_TICK + 1, replace(SCHEMA, columns=columns)).list_controls() == expected[:2]
    )


def test_unused_control_leaves_and_does_not_return():
    learner = ControlLearner()
    for limit in (1, 2):
        report_answers(learner, limit, 10**6)
    view = optimize_view(learner, VIEW, START_TICK)
    report_answers(learner, 2, 0)
    for tick in (START_TICK + MAX_UNUSED_US, START_TICK + MAX_UNUSED_US + 1, START_TICK + MAX_UNUSED_US + 2):
        view = optimize_view(learner, view, tick)
    assert view.list_controls() == (create_measure(2),)
