"""The steps of the nodes' jobs, through the real byte formats, against the rows."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column
from draftmark.model.coding import samples
from draftmark.model.fitting import files, limits, pilots
from draftmark.model.fitting.files import EncodedFile
from draftmark.model.fitting.limits import FileLimits, choose_file_limits, compute_max_row_count, reduce_synopsis
from draftmark.model.fitting.messages import decode_plan
from draftmark.model.fitting.reports import ReportFormat, add_reports, create_initial_plan, fit_report
from draftmark.model.fitting.resolutions import count_strata
from draftmark.model.fitting.sampling import compute_expected_count
from tests.model.fitting_tables import SETTINGS, TABLES, create_table, draw_columns, encode_texts, split_rows
from tests.model.synopsis_checks import check_synopsis

FINE_SETTINGS = replace(SETTINGS, file_share=0.6, grid_share=0.5, report_share=1.0, exact_row_count=100)
LEVEL, NO_LIMITS = 8, FileLimits(0, np.inf)


def draw_pilot(schema, parts, settings=FINE_SETTINGS):
    pilot = pilots.Pilot(schema, settings)
    for seed, part in enumerate(parts):
        pilot.add_report(pilots.draw_pilot_report(schema, sum(map(len, parts)), [part], seed << 32, settings))
    return pilot


def build_plan(schema, parts, settled_window_count=0):
    scope = pilots.PlanScope(sum(map(len, parts)), 3, 3, settled_window_count)
    return decode_plan(pilots.create_plan_file(draw_pilot(schema, parts), scope, None, FINE_SETTINGS).content)


def fit_parts(schema, shared, report_format, parts, seed=0):
    reports = [
        fit_report(schema, shared, report_format, [part], seed + index, FINE_SETTINGS)
        for index, part in enumerate(parts)
    ]
    first = add_reports(None, reports[:1], shared, report_format, FINE_SETTINGS)
    return add_reports(first, reports[1:], shared, report_format, FINE_SETTINGS)


def build_file(schema, shared, is_delta, parts, seed=0):
    synopsis = fit_parts(schema, shared, ReportFormat(is_delta, 3, LEVEL), parts, seed)
    return EncodedFile(files.encode_file(synopsis, shared, is_delta, seed + 99, FINE_SETTINGS), shared)


def list_sampled_ids(*synopses):
    return sorted(row_id for each in synopses for row_id in each.sample.columns["row_id"].to_pylist())


def subtract_where(file, schema, rows, is_delta, select_rows):
    report_format = ReportFormat(is_delta, 3, is_lossless=True)
    deleted = fit_parts(schema, file.shared, report_format, [rows.filter(select_rows(rows))])
    plan = report_format.derive_plan(file.shared, FINE_SETTINGS)
    remaining = files.subtract_rows(file.decode_synopsis(), deleted, plan, select_rows)
    return EncodedFile(files.encode_file(remaining, file.shared, is_delta, 7, FINE_SETTINGS), file.shared)


def select_every_third(rows):
    return rows["row_id"].to_numpy() % 3 == 0


@pytest.mark.parametrize("name", TABLES)
def test_files_of_every_job_describe_exactly_their_rows(name):
    random = np.random.default_rng(1)
    schema, rows = TABLES[name](random)
    first, second, third = rows[:3000], rows[3000:8000], rows[8000:]
    initial, shared = create_initial_plan(schema, FINE_SETTINGS), build_plan(schema, split_rows(random, first, 2))
    deltas = [build_file(schema, shared, True, split_rows(random, second, 3), 10)]
    deltas.append(build_file(schema, initial, True, split_rows(random, first, 3), 20))
    check_synopsis(deltas[1].decode_synopsis(), first)
    delta_plan = ReportFormat(True, 3).derive_plan(shared, FINE_SETTINGS)
    check_synopsis(files.add_files(deltas, delta_plan, NO_LIMITS, FINE_SETTINGS), rows[:8000])

    report = fit_parts(schema, shared, ReportFormat(False, 3), split_rows(random, rows[:8000], 3), 30)
    window = files.attach_deltas(report, deltas, shared, LEVEL)
    assert list_sampled_ids(window) == list_sampled_ids(*(each.decode_synopsis() for each in deltas))
    windows = [EncodedFile(files.encode_file(window, shared, False, 40, FINE_SETTINGS), shared)]
    windows.append(build_file(schema, shared, False, [third], 50))
    total = files.add_files(windows, shared.plan, NO_LIMITS, FINE_SETTINGS)
    check_synopsis(total, rows)
    check_synopsis(reduce_synopsis(total, FileLimits(LEVEL + 4, 500), FINE_SETTINGS), rows)
    low, high = files.find_time_limits(total) or (None, None)
    times = pc.min_max(rows["ts"].cast(pa.int64())).as_py() if schema.time_column else None
    assert low <= times["min"] and times["max"] <= high if times else low is None
    assert [len(each) for each in files.list_keys(total)] == [
        len(pc.unique(pc.add(rows[key], 0.0) if rows[key].type == pa.float64() else rows[key]))
        for key in schema.group_columns
    ]

    for file, own_rows, is_delta in ((deltas[1], first, True), (deltas[0], second, True), (windows[1], third, False)):
        remaining = subtract_where(file, schema, own_rows, is_delta, select_every_third).decode_synopsis()
        check_synopsis(remaining, own_rows.filter(~select_every_third(own_rows)))
        assert list_sampled_ids(remaining) == [each for each in list_sampled_ids(file.decode_synopsis()) if each % 3]


@pytest.mark.parametrize("has_plan", [False, True])
def test_rows_may_have_columns_that_the_plan_and_older_files_lack(has_plan):
    random = np.random.default_rng(2)
    old_schema, old_rows = create_table(draw_columns(random))
    added = Column("note", ColumnType.TEXT), Column("fee", ColumnType.DOUBLE)
    schema, is_old = replace(old_schema, columns=old_schema.columns + added), np.arange(len(old_rows)) < 6000
    rows = old_rows.append_column("note", encode_texts(random.integers(5, size=len(is_old)), is_old))
    rows = rows.append_column("fee", pa.array(random.random(len(is_old)), mask=is_old))
    shared = build_plan(old_schema, [old_rows[:6000]])
    old_shared, new_shared = (
        shared if has_plan else create_initial_plan(s, FINE_SETTINGS) for s in (old_schema, schema)
    )
    old_delta = build_file(old_schema, old_shared, True, [old_rows[:6000]], 1)
    new_delta = build_file(schema, new_shared, True, [rows[6000:]], 2)
    delta_plan = ReportFormat(True, 3).derive_plan(new_shared, FINE_SETTINGS)
    check_synopsis(files.add_files([new_delta, old_delta], delta_plan, NO_LIMITS, FINE_SETTINGS), rows)
    for deltas, own_rows in (([old_delta], rows[:6000]), ([old_delta, new_delta], rows)):
        window = files.attach_deltas(fit_parts(schema, shared, ReportFormat(False, 3), [own_rows]), deltas, shared, 0)
        check_synopsis(window, own_rows)
        assert window.sample.columns.keys() == set(rows.column_names)

    def select_without_note(sampled):
        return select_every_third(sampled) & sampled["note"].is_null().to_numpy() & sampled["fee"].is_null().to_numpy()

    base = old_delta._replace(shared=new_shared)
    remaining = subtract_where(base, schema, rows[:6000], True, select_without_note).decode_synopsis()
    check_synopsis(remaining, rows[:6000].filter(~select_every_third(rows[:6000])))
    assert remaining.sample.columns.keys() == set(rows.column_names)


@pytest.mark.parametrize("name", ["ordinary", "null_columns"])
def test_sample_of_several_blocks_decodes_with_any_block_size(monkeypatch, name):
    schema, rows = TABLES[name](np.random.default_rng(8))
    shared, row_counts, code_rows = create_initial_plan(schema, FINE_SETTINGS), [], samples._code_rows
    with monkeypatch.context() as patch:
        patch.setattr(samples, "_BLOCK_VALUE_COUNT", 5000)
        patch.setattr(samples, "_code_rows", lambda *each: row_counts.append(len(each[-1])) or code_rows(*each))
        file = build_file(schema, shared, True, [rows])
    check_synopsis(synopsis := file.decode_synopsis(), rows)
    assert max(row_counts) == 5000 // len(schema.columns) < len(synopsis.sample.levels) / 4


def test_plan_without_pilot_rows_fits_any_rows_and_expires_at_once():
    schema, rows = TABLES["ordinary"](np.random.default_rng(3))
    plan_file = pilots.create_plan_file(pilots.Pilot(schema, SETTINGS), pilots.PlanScope(10**6, 3, 3), None, SETTINGS)
    shared = decode_plan(plan_file.content)
    check_synopsis(window := build_file(schema, shared, False, [rows]).decode_synopsis(), rows)
    assert files.has_plan_expired(shared, 10**6, window, SETTINGS)
    level = choose_file_limits(schema, shared, 1000, 10**6, None, SETTINGS).level
    assert compute_expected_count(shared.plan.size_function.code_shares, level) > 0.1


def test_pilot_of_long_rows_is_bounded(monkeypatch):
    monkeypatch.setattr(pilots, "_MAX_PILOT_BYTES", 200_000)
    schema, rows = TABLES["distinct_texts"](np.random.default_rng(4))
    pilot = draw_pilot(schema, [rows[:6000], rows[6000:]])
    assert pilot.counts.row_count == len(rows)
    assert 100_000 < pilot.rows.nbytes < 300_000


def test_limits_bound_the_sample_of_any_window_and_follow_the_budget_of_the_table():
    schema, rows = TABLES["ordinary"](np.random.default_rng(5))
    shared, table_row_count = build_plan(schema, [rows], 1), 10**12

    def choose_rate(row_count, max_bytes=None):
        level = choose_file_limits(schema, shared, row_count, table_row_count, max_bytes, SETTINGS).level
        return compute_expected_count(shared.plan.size_function.code_shares, level)

    max_row_count = compute_max_row_count(schema, shared, table_row_count, SETTINGS)
    assert choose_rate(1) == choose_rate(max_row_count) > choose_rate(2 * max_row_count)
    assert choose_rate(table_row_count) * table_row_count * len(schema.columns) <= limits.MAX_SAMPLE_VALUE_COUNT
    max_bytes = table_row_count // 100
    assert choose_rate(1, max_bytes) == choose_rate(max_row_count, max_bytes)
    assert 0.6 < choose_rate(1, max_bytes) * table_row_count * shared.sampled_row_bytes / max_bytes < 1


def test_sampled_rows_of_a_deletion_omit_the_unmodeled_columns():
    schema, rows = TABLES["ordinary"](np.random.default_rng(6))
    shared, names = build_plan(schema, [rows]), []
    schema = replace(schema, unmodeled_columns=("delay",))

    def select_rows(sampled):
        names[:] = sampled.column_names
        return select_every_third(sampled)

    subtract_where(build_file(schema, shared, False, [rows]), schema, rows, False, select_rows)
    assert set(names) == set(rows.column_names) - {"delay"}


def test_counts_of_a_sample_are_scaled_to_all_rows(monkeypatch):
    monkeypatch.setattr(pilots, "_MIN_COUNTED_ROW_COUNT", 3000)
    schema, rows = TABLES["ordinary"](np.random.default_rng(7))
    pilot = draw_pilot(schema, [rows[:6000], rows[6000:]], replace(SETTINGS, pilot_row_count=1000))
    assert (pilot.counts.row_count, len(pilot.rows)) == pytest.approx((3000, 1000), rel=0.1)
    counts = pilot.estimate_counts()
    assert counts.row_count == len(rows)
    assert all(count_strata(each).row_counts.sum() == pytest.approx(len(rows)) for each in counts.stratum_sets)
