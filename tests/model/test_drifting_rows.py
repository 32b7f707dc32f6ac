"""Samples, grids and dictionaries stay bounded and honest when rows differ from their plan's pilot."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.replaced_rows import SEQUENCE_COLUMN
from draftmark.catalog.schema import Column
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting import dictionary_limits, drift, grid_limits, size_limits
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.limits import FileLimits, count_reducible_values
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.reports import ReportFormat, add_reports, fit_report
from draftmark.model.fitting.sampling import choose_level, compute_expected_count, derive_uniforms
from draftmark.model.fitting.size_limits import SampleExcess, limit_sample
from draftmark.model.fitting.time_buckets import HOUR
from draftmark.model.synopsis.priorities import FRACTIONS, MAX_LEVEL
from draftmark.sql.aggregation import Aggregation, ColumnKey, Measure, RangeCondition
from tests.model.fitting_tables import START_US, convert_times, create_table, draw_columns, encode_texts, plan_rows
from tests.model.model_helpers import list_misses
from tests.model.synopsis_checks import check_synopsis
from tests.model.test_job_steps import FINE_SETTINGS, build_file, build_plan, select_every_third, subtract_where

ROW_COUNT, LEVEL = 40_000, 24
NO_LIMIT = SampleExcess(1e9)


def create_rows(seed, row_count=ROW_COUNT, **changes):
    return create_table(draw_columns(np.random.default_rng(seed), row_count) | changes)


def draw_large_delays(scale, share=0.5):
    random = np.random.default_rng(1)
    return random.standard_t(2, ROW_COUNT) * np.where(random.random(ROW_COUNT) < share, scale, 1)


@pytest.fixture(scope="module")
def shared():
    schema, rows = create_rows(0)
    return build_plan(schema, [rows])


def count_planned_rows(plan, row_count=ROW_COUNT):
    return compute_expected_count(plan.size_function.code_shares, LEVEL) * row_count


@pytest.mark.parametrize("scale", [1e3, 1e9, 1e300])
def test_large_values_leave_the_sample_of_earlier_rows(shared, scale):
    schema, rows = create_rows(1)
    earlier = fit_synopsis(schema, shared.plan, [rows], LEVEL, 1)
    _, large_rows = create_rows(2, delay=draw_large_delays(scale))
    later = fit_synopsis(schema, shared.plan, [large_rows], LEVEL, 2)
    check_synopsis(later, large_rows)
    total = merge_synopses([earlier, later])
    assert total.sample.level == LEVEL
    assert len(total.sample.levels) == len(earlier.sample.levels) + len(later.sample.levels)
    assert not drift.has_divided_sizes(earlier, shared.plan) and drift.has_divided_sizes(later, shared.plan)
    limits = FileLimits(LEVEL, np.inf, planned_sample_count=count_planned_rows(shared.plan))
    assert [drift.needs_new_plan(each, shared.plan, limits) for each in (earlier, later)] == [False, True]


def test_reports_of_many_hosts_share_one_allowance(shared):
    schema, rows = create_rows(3, delay=draw_large_delays(1e6, 1))
    report_format = ReportFormat(True, 200, LEVEL)
    parts = [rows[start : start + 5000] for start in range(0, ROW_COUNT, 5000)]
    reports = [fit_report(schema, shared, report_format, [part], i, FINE_SETTINGS) for i, part in enumerate(parts)]
    total = add_reports(None, reports, shared, report_format, FINE_SETTINGS)
    check_synopsis(total, rows)
    assert len(total.sample.levels) < 1.1 * (4 * count_planned_rows(shared.plan) + 256 * len(parts)) < ROW_COUNT / 3


@pytest.mark.parametrize("scale", [30, 1e9, 1e30])
def test_limited_sample_has_its_stated_probabilities_and_covers(shared, scale):
    schema, rows = create_rows(4, delay=draw_large_delays(scale, 0.3))
    measures = Measure("count"), Measure("sum", "delay"), Measure("sum", "weight")
    aggregation = Aggregation(RangeCondition("pieces", ((2, None),)), (ColumnKey("carrier"),), measures)
    is_large = np.abs(rows["delay"].to_numpy()) > 10
    scores, miss_count, cell_count = [], 0, 0
    for seed in range(40):
        synopsis = limit_sample(fit_synopsis(schema, shared.plan, [rows], LEVEL, seed, NO_LIMIT), 3000, seed)
        sample = synopsis.sample
        assert sample.level == LEVEL and 1200 < len(sample.levels) <= 3000
        if not seed:
            check_synopsis(synopsis, rows)
        for level in (LEVEL, LEVEL + 8):  # A query reads a higher level first.
            weights = np.maximum(FRACTIONS[sample.size_codes] / FRACTIONS[level], 1) * (sample.levels >= level)
            for mask in (is_large, ~is_large):
                own = weights[mask[sample.columns["row_id"].to_numpy()]]
                scores.append((own.sum() - mask.sum()) / np.sqrt(own @ (own - 1)))
        misses, count = list_misses(ModelSet(schema, [StoredSynopsis(synopsis)]), rows, aggregation)
        miss_count, cell_count = miss_count + len(misses), cell_count + count
    assert (np.abs(np.reshape(scores, (40, 4)).mean(0)) < 4 / np.sqrt(40)).all()
    assert miss_count < 0.05 * cell_count


def test_limits_of_a_limited_sample_hold_for_the_rows_that_it_drops(shared):
    schema, rows = create_rows(4, delay=draw_large_delays(1e30, 0.3))
    complete = fit_synopsis(schema, shared.plan, [rows], 0, 1)
    sampled = fit_synopsis(schema, shared.plan, [rows], LEVEL, 1, NO_LIMIT)
    limited = limit_sample(sampled, 3000, 1)
    level_count = MAX_LEVEL - int(limited.sample.size_codes.max())
    codes = complete.sample.size_codes.astype(int)
    scaled = rows["delay"].to_numpy() * FRACTIONS[np.maximum(codes - level_count, codes % 4)]
    summary = limited.summaries["delay"]
    assert -summary.max_scaled_negative <= scaled.min() and scaled.max() <= summary.max_scaled_positive


def test_limited_sample_of_a_keyed_table_follows_the_sequence_numbers(monkeypatch):
    monkeypatch.setattr("draftmark.model.fitting.folding.has_sequence_numbers", lambda _: True)
    monkeypatch.setattr(size_limits, "has_sequence_numbers", lambda _: True)
    numbers = np.arange(ROW_COUNT) + 10**9
    schema, pilot = create_rows(5, **{SEQUENCE_COLUMN: numbers})
    _, rows = create_rows(5, delay=draw_large_delays(1e30), **{SEQUENCE_COLUMN: numbers})
    limited = limit_sample(fit_synopsis(schema, plan_rows(schema, pilot), [rows], LEVEL, 1, NO_LIMIT), 3000, 1)
    numbers.flags.writeable = False
    expected = np.flatnonzero(derive_uniforms(numbers) < FRACTIONS[LEVEL])
    assert len(limited.sample.levels) <= 3000 and set(expected) <= set(limited.sample.columns["row_id"].to_pylist())


def test_huge_values_in_a_pilot_do_not_take_the_whole_sample():
    schema, rows = create_rows(6, delay=draw_large_delays(1e12, 0.003))
    level = choose_level(plan_rows(schema, rows).size_function.code_shares, 0.001)
    assert FRACTIONS[level] > 0.001 / 20


def test_scattered_times_widen_buckets_before_the_grids_are_allocated(shared, monkeypatch):
    monkeypatch.setattr(grid_limits, "MAX_GRID_VALUE_COUNT", 50_000)
    random, report_format = np.random.default_rng(7), ReportFormat(False, 1, LEVEL)
    times = START_US + 80 * HOUR + random.integers(HOUR, size=ROW_COUNT)
    schema, rows = create_rows(7, ts=convert_times(times))
    planned = fit_synopsis(schema, shared.plan, [rows], LEVEL)
    max_count = 2 * count_reducible_values(planned) + 50_000
    times[-400:] -= np.sort(random.integers(400 * HOUR, size=400))
    _, rows = create_rows(7, ts=convert_times(times))
    parts = [rows[:-400], *(rows[start : start + 20] for start in range(ROW_COUNT - 400, ROW_COUNT, 20))]
    reports = [fit_report(schema, shared, report_format, [part], i, FINE_SETTINGS) for i, part in enumerate(parts)]
    limits = FileLimits(LEVEL, np.inf)
    assert not drift.has_scattered_times(planned, shared.plan, limits)
    for window in (
        fit_synopsis(schema, shared.plan, [rows[:-400], rows[-400:]], LEVEL),
        add_reports(None, reports, shared, report_format, FINE_SETTINGS),
    ):
        check_synopsis(window, rows)
        assert count_reducible_values(window) < max_count and drift.has_scattered_times(window, shared.plan, limits)
    monkeypatch.setattr(grid_limits, "MAX_GRID_VALUE_COUNT", np.inf)
    assert count_reducible_values(fit_synopsis(schema, shared.plan, [rows], LEVEL)) > 2 * max_count


def fit_ticks(shared, texts):
    schema, rows = create_rows(8, status=pa.array(texts).dictionary_encode())
    parts = [rows[start : start + 2000] for start in range(0, ROW_COUNT, 2000)]
    return rows, [fit_synopsis(schema, shared.plan, [part], 8, seed) for seed, part in enumerate(parts)]


def list_set_columns(synopsis):
    return [each.columns for each in synopsis.stratum_sets]


def test_sum_of_texts_that_turn_over_loses_their_strata_and_keeps_their_sample(shared, monkeypatch):
    monkeypatch.setattr(dictionary_limits, "MAX_LISTED_VALUE_COUNT", 5000)
    rows, ticks = fit_ticks(shared, [f"trip-{index // 2}" for index in range(ROW_COUNT)])
    assert ("status",) in list_set_columns(merge_synopses(ticks[:4]))
    check_synopsis(total := merge_synopses(ticks), rows)
    assert ("status",) not in list_set_columns(total) and ("lane",) in list_set_columns(total)
    assert len(total.dictionaries["status"]) < len(total.sample.columns["status"]) + 10
    assert drift.has_lost_columns(total, shared.plan) and not drift.has_lost_columns(ticks[0], shared.plan)


def test_sum_of_long_distinct_texts_omits_them(shared, monkeypatch):
    monkeypatch.setattr(dictionary_limits, "MAX_DICTIONARY_BYTES", 1_000_000)
    rows, ticks = fit_ticks(shared, [f"{index:0300}" for index in range(ROW_COUNT)])
    assert ("status",) in list_set_columns(ticks[0])
    check_synopsis(total := merge_synopses(ticks), rows)
    assert "status" not in total.sample.columns and total.dictionaries["status"].nbytes < 1000
    assert len(total.sample.levels) == sum(len(each.sample.levels) for each in ticks)


def test_sum_with_too_many_pairs_loses_them(shared, monkeypatch):
    rows, ticks = fit_ticks(shared, ["open"] * ROW_COUNT)
    monkeypatch.setattr("draftmark.model.fitting.builder.MAX_PAIR_COUNT", 1000)
    monkeypatch.setattr(dictionary_limits, "MAX_PAIR_COUNT", 1000)
    assert ("lane", "carrier") in list_set_columns(merge_synopses(ticks[:1]))
    check_synopsis(total := merge_synopses(ticks), rows)
    assert ("lane", "carrier") not in list_set_columns(total)


@pytest.mark.parametrize("is_delta", [True, False])
def test_added_text_is_listed_under_an_earlier_plan_and_after_a_deletion(shared, is_delta):
    old_schema, old_rows = create_rows(9, 6000)
    schema = replace(old_schema, columns=(*old_schema.columns, Column("mode", ColumnType.TEXT)))
    rows = old_rows.append_column("mode", encode_texts(np.arange(6000) % 7))
    check_synopsis(synopsis := build_file(schema, shared, is_delta, [rows]).decode_synopsis(), rows)
    assert ("mode",) in list_set_columns(synopsis)
    null_rows = old_rows.append_column("mode", pa.nulls(6000, rows["mode"].type))
    old_file = build_file(old_schema, shared, is_delta, [old_rows])
    remaining = subtract_where(old_file, schema, null_rows, is_delta, select_every_third).decode_synopsis()
    assert ("mode",) in list_set_columns(remaining)


@pytest.mark.parametrize(("repeat_count", "is_omitted"), [(1, True), (3, False)])
def test_delta_omits_new_long_texts_that_are_distinct(shared, repeat_count, is_omitted):
    texts = pa.array([f"{index // repeat_count:0300}" for index in range(ROW_COUNT)]).dictionary_encode()
    schema, rows = create_rows(10, status=texts)
    check_synopsis(delta := build_file(schema, shared, True, [rows]).decode_synopsis(), rows)
    assert (delta.dictionaries["status"].nbytes < 1000) == ("status" not in delta.sample.columns) == is_omitted


@pytest.mark.parametrize(
    ("codes", "text_bytes"),
    [(np.random.default_rng(0).integers(60_000, size=ROW_COUNT), 400), (np.arange(ROW_COUNT), 150)],
    ids=["domain of 24 MB", "distinct values of 6 MB"],
)
def test_delta_keeps_new_long_texts_that_fit_into_a_sum(shared, codes, text_bytes):
    schema, rows = create_rows(10, status=pa.array([f"{code:0{text_bytes}}" for code in codes]).dictionary_encode())
    delta = build_file(schema, shared, True, [rows]).decode_synopsis()
    assert "status" in delta.sample.columns and ("status",) in list_set_columns(delta)


def test_deltas_and_their_sum_keep_sampled_texts_until_the_upgrade_is_finalized(shared, monkeypatch, previous_formats):
    texts = [f"{index:0300}" for index in range(ROW_COUNT)]
    schema, rows = create_rows(10, status=pa.array(texts).dictionary_encode())
    assert "status" in build_file(schema, shared, True, [rows]).decode_synopsis().sample.columns
    monkeypatch.setattr(dictionary_limits, "MAX_DICTIONARY_BYTES", 1_000_000)
    rows, ticks = fit_ticks(shared, texts)
    check_synopsis(total := merge_synopses(ticks), rows)
    assert "status" in total.sample.columns and ("status",) not in list_set_columns(total)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a burst like those in the pilot counts as typical")
def test_repeated_burst_is_atypical_or_leaves_the_limits_of_ordinary_rows():
    delays = np.random.default_rng(12).uniform(1, 2, ROW_COUNT)
    schema, pilot = create_rows(12, delay=np.where(np.arange(ROW_COUNT) % 100, delays, 1000 * delays))
    plan = build_plan(schema, [pilot]).plan
    ordinary = fit_synopsis(schema, plan, [create_rows(13, delay=delays)[1]], LEVEL, 1)
    burst = fit_synopsis(schema, plan, [create_rows(14, 2000, delay=1000 * delays[:2000])[1]], LEVEL, 2)
    own_limit, total_limit = (
        each.summaries["delay"].max_scaled_positive for each in (ordinary, merge_synopses([ordinary, burst]))
    )
    assert drift.has_divided_sizes(burst, plan) or total_limit < 4 * own_limit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="times outside a plan's ranges share one bucket")
def test_stray_future_times_leave_the_buckets_of_a_later_plan(shared):
    times = draw_columns(np.random.default_rng(11), ROW_COUNT)["ts"].cast(pa.int64()).to_numpy()
    schema, later_rows = create_rows(11, ts=convert_times(times + 2000 * HOUR))
    later = fit_synopsis(schema, build_plan(schema, [later_rows]).plan, [later_rows], LEVEL, 1)
    _, rows = create_rows(11, ts=convert_times(np.append(times[2:], START_US + np.array([1000, 10**6]) * HOUR)))
    total = merge_synopses([later, fit_synopsis(schema, shared.plan, [rows], LEVEL, 2)])
    assert np.sum(total.stratum_sets[0].tiers[0].totals.ends > START_US + 1999 * HOUR) > 10
