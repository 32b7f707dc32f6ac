"""The layout of a sample has every row once for each stratum set, and copying a row does not change an answer."""

import weakref

import numpy as np
import pytest

from draftmark.model.estimation import sample_layout
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.table import fit_table
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TimeBucketKey
from draftmark.sql.arrays import convert_to_numpy
from tests.model.fitting_tables import START_US, create_table, draw_columns
from tests.model.model_helpers import HOUR_US, assert_groups_close, list_groups

COPY_LIMITS = (0, 300, 1 << 30)


def fit_example():
    schema, rows = create_table(draw_columns(np.random.default_rng(3), 100_000))
    return fit_table(schema, [lambda: [rows]], len(rows), 1, FittingSettings(exact_row_count=0))


@pytest.fixture(scope="module")
def synopsis():
    return fit_example()


@pytest.fixture(scope="module")
def layouts(synopsis):
    stored = []
    for limit in COPY_LIMITS:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(sample_layout, "_MAX_COPIED_ROW_COUNT", limit)
            stored.append(StoredSynopsis(synopsis))
    assert len({len(each.rows.ranks) for each in stored}) == len(COPY_LIMITS)
    return stored


def test_each_run_has_the_rows_of_its_stratum_and_levels_by_time(synopsis, layouts):
    sampled = {name: convert_to_numpy(synopsis.sample.columns[name]) for name in ("ts", *synopsis.dictionaries)}
    for stored in layouts:
        for columns, codes in stored.stratum_codes.items():
            sample = stored.get_stored_set(columns).sample
            runs, row_indices = sample.runs, np.append(np.arange(len(sample.ranks)), sample.row_indices)
            assert (sample.first_ranks[: len(row_indices) // 16] == sample.ranks[row_indices[::16]]).all()
            assert runs.row_counts.sum() == len(sampled["ts"])
            for stratum in range(codes.shape[1]):
                is_unread = np.ones(len(sampled["ts"]), np.bool_)
                for name, code in zip(columns, codes[:, stratum], strict=True):
                    is_unread &= sampled[name] == code
                for run in range(*runs.first_runs[stratum : stratum + 2]):
                    is_expected = is_unread & (synopsis.sample.levels >= runs.levels[run])
                    rows = row_indices[runs.starts[run] :][: runs.row_counts[run]]
                    assert np.array_equal(stored.rows.decode_times(rows), np.sort(sampled["ts"][is_expected]))
                    is_unread &= ~is_expected


@pytest.mark.parametrize(
    "keys", [(ColumnKey("lane"),), (ColumnKey("status"), TimeBucketKey("ts", "fixed", 7 * HOUR_US)), ()]
)
def test_copies_and_indices_give_the_same_answer(synopsis, layouts, keys):
    times = RangeCondition("ts", ((START_US + 5 * HOUR_US + 1, START_US + 50 * HOUR_US + 1),))
    predicate = And((times, RangeCondition("pieces", ((2, 5),)), RangeCondition("delay", ((0.3, None),))))
    aggregation = Aggregation(
        predicate=predicate, group_keys=keys, measures=(Measure("count"), Measure("sum", "weight"))
    )
    first, *others = (
        list_groups(ModelSet(synopsis.schema, [stored]).estimate_groups(aggregation, 0.95)) for stored in layouts
    )
    assert first
    for other in others:
        assert_groups_close(other, first)


def test_a_stored_synopsis_releases_the_sample_and_the_grids():
    synopsis = fit_example()
    references = [weakref.ref(synopsis.sample.size_codes), weakref.ref(synopsis.stratum_sets[0].tiers[0].totals.values)]
    stored = StoredSynopsis(synopsis)
    del synopsis
    assert stored.row_count and not any(reference() is not None for reference in references)


def test_a_query_without_filters_reads_only_the_rows_of_cut_buckets(synopsis, layouts):
    totals = synopsis.stratum_sets[0].tiers[0].totals
    start, end = ((totals.starts[bucket] + totals.ends[bucket]) // 2 for bucket in (len(totals.ends) // 4, -2))
    aggregation = Aggregation(
        predicate=RangeCondition("ts", ((int(start), int(end)),)), group_keys=(), measures=(Measure("sum", "weight"),)
    )
    model_set = ModelSet(synopsis.schema, layouts[:1])
    model_set.estimate_groups(aggregation, 0.95, effort=Effort(0, 1e9))
    buckets = totals.ends.searchsorted(convert_to_numpy(synopsis.sample.columns["ts"]), "right")
    cut_row_count = np.isin(buckets, totals.ends.searchsorted([start, end], "right")).sum()
    assert 0 < model_set.diagnostics["read_rows"] <= cut_row_count < len(buckets) / 4
