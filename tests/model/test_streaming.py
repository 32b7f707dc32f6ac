import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from benchmarks.streaming_simulation import load_live_synopses, simulate_stream
from draftmark.model.container import pack_arrays
from draftmark.model.fitting import policy
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.messages import decode_plan, encode_plan, share_plan
from draftmark.model.fitting.planning import create_counting_plan
from draftmark.model.fitting.resolutions import Budget
from draftmark.model.fitting.sampling import compute_expected_count
from draftmark.model.fitting.sketch_planning import get_sketch_file_share
from draftmark.model.fitting.time_buckets import HOUR
from tests.model.fitting_tables import SETTINGS, TABLES, convert_times, create_table, draw_columns, plan_rows
from tests.model.synopsis_checks import check_synopsis


class StoredRows:
    """The part of `RowGenerator` that the simulation uses."""

    def __init__(self, schema, rows):
        self.schema, self.total_row_count, self.generate_rows = schema, len(rows), rows.take


def share_pilot_plan(schema, pilot):
    plan = plan_rows(schema, pilot)
    return share_plan(plan, pilot, fit_synopsis(schema, plan, [pilot]))


@pytest.mark.parametrize("max_full_host_count", [0, 32])
def test_live_synopses_describe_exactly_the_streamed_rows(max_full_host_count):
    schema, rows = create_table(draw_columns(np.random.default_rng(1), 40_000))
    changes = {"window_divisor": 1, "min_report_row_count": 1, "grid_share": 0.1, "file_share": 0.15, "report_share": 1}
    settings = replace(
        SETTINGS, max_full_host_count=max_full_host_count, exact_row_count=100, max_live_plan_count=2, **changes
    )
    all_files, costs = simulate_stream(StoredRows(schema, rows), settings, 6, process_count=1, stop_row=39_000)
    synopses, start = load_live_synopses(all_files, settings), 0
    assert sum(bool(each.windows) for each in all_files) > settings.max_live_plan_count == len(synopses) - 1
    for synopsis in synopses:
        check_synopsis(synopsis, rows.slice(start, synopsis.row_count))
        start += synopsis.row_count
    assert start == 39_000
    assert costs["rows", "reports"] == start - synopses[-1].row_count
    assert costs["rows", "deltas"] == start


@pytest.mark.parametrize("name", TABLES)
def test_plan_survives_encoding(name):
    schema, rows = TABLES[name](np.random.default_rng(2))
    shared = share_pilot_plan(schema, rows[::4])
    decoded = decode_plan(encode_plan(shared))
    assert pack_arrays(decoded.plan) == pack_arrays(shared.plan)
    assert decoded.sampled_row_bytes == shared.sampled_row_bytes


@pytest.mark.parametrize(("row_count", "max_rate"), [(8192, 1), (10**6, None), (8 * 10**7, 3 / 80), (10**12, 0.029)])
def test_sample_uses_the_budget_of_its_table_size(row_count, max_rate):
    schema, rows = TABLES["ordinary"](np.random.default_rng(3))
    counting_plan, budget = create_counting_plan(schema, rows, SETTINGS), Budget(10_000, 1)
    counts = fit_synopsis(schema, counting_plan, [rows])
    shared = policy.create_shared_plan(counting_plan, rows, counts, budget, row_count, SETTINGS)
    level = policy.choose_sample_level(schema, shared, row_count, SETTINGS)
    rate = compute_expected_count(shared.plan.size_function.code_shares, level)
    other_share = SETTINGS.grid_share + SETTINGS.lossless_file_share + get_sketch_file_share(shared.plan, SETTINGS)
    affordable_rate = (SETTINGS.file_share - other_share) * schema.raw_row_bytes / shared.sampled_row_bytes
    assert 0.97 < rate / (max_rate or affordable_rate) < 1.0001


def test_plan_expires_when_the_table_grows_or_its_times_move():
    columns = draw_columns(np.random.default_rng(4))
    schema, rows = create_table(columns)
    _, later_rows = create_table(
        columns | {"ts": convert_times(columns["ts"].cast(pa.int64()).to_numpy() + 999 * HOUR)}
    )
    shared = share_pilot_plan(schema, rows[::4])
    window, later_window = (fit_synopsis(schema, shared.plan, [each]) for each in (rows, later_rows))
    assert not policy.is_plan_expired(shared, 1000, 3999, window, SETTINGS)
    assert policy.is_plan_expired(shared, 1000, 4000, window, SETTINGS)
    assert policy.is_plan_expired(shared, 1000, 1001, later_window, SETTINGS)


def test_structure_is_kept_until_the_distribution_moves():
    columns = draw_columns(np.random.default_rng(5))
    schema, rows = create_table(columns)
    _, shifted_rows = create_table(columns | {"delay": columns["delay"] + 10})
    first = create_counting_plan(schema, rows[::2], SETTINGS)
    kept, replaced = (
        create_counting_plan(schema, each[1::2], SETTINGS, previous=first) for each in (rows, shifted_rows)
    )
    assert kept.structure.structure_id == first.structure.structure_id != replaced.structure.structure_id


def test_column_that_follows_time_has_no_bins_for_future_rows():
    columns = draw_columns(np.random.default_rng(6))
    schema, rows = create_table(columns | {"received": columns["ts"]})
    for is_for_future_rows in (False, True):
        structure = create_counting_plan(schema, rows, SETTINGS, is_for_future_rows).structure
        assert ("received" in [bins.column for bins in structure.columns]) != is_for_future_rows
