"""The messages and the stored sums of a window, against direct NumPy sums."""

from dataclasses import replace
from itertools import chain

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model import batches
from draftmark.model.format.model import ARRIVALS, COUNTS, PROFILE, SERIES, TOTALS, TOTALS_ROUNDING_SHARE
from draftmark.model.model_set import ModelSet
from draftmark.model.training import reports, summaries
from draftmark.model.training.blocks import DENSITY_FAMILY, BlockLayout, add_to_block, list_slices
from draftmark.model.training.packed_rows import find_leaves
from draftmark.model.training.reports import (
    Report,
    RowSummer,
    combine_reports,
    decode_slices,
    encode_slices,
    report_rows,
)
from draftmark.model.training.row_encoding import encode_rows
from draftmark.model.training.sizing import choose_limits, partition_for_one_core
from draftmark.model.training.tier_sums import allocate_tier_sums
from draftmark.model.training.window_training import (
    ReportRequest,
    WindowMerger,
    answer_request,
    combine_answers,
    split_answer,
    train_window,
)
from draftmark.model.window_model import open_window_model
from draftmark.model.wire.wire_format import compress_message, decompress_message
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition
from tests.model.model_helpers import SCHEMA, compute_truth, generate_rows, list_groups, split_rows

ROWS = generate_rows(1, 120_000)
LIMITS = choose_limits(SCHEMA, len(ROWS), 2e6, 1)


def start_merger(shards, limits=LIMITS):
    """Return a merger that has the summaries of `shards`, and its plan."""
    merger = WindowMerger(SCHEMA, limits)
    for seed, shard in enumerate(shards):
        merger.add_summary(answer_request(merger.request_summaries(), [shard], seed))
    return merger, merger.request_reports()


@pytest.fixture(scope="module")
def plan():
    return decompress_message(start_merger([ROWS])[1], ReportRequest, is_writable=True)[0].plan


def sum_rows(plan, rows):
    summer = RowSummer(SCHEMA, plan)
    for batch in batches.iterate_batches(SCHEMA, [rows]):
        summer.add_batch(batch)
    blocks = dict(BlockLayout(plan, summer.statistics[-1].counts).allocate_blocks())
    for block_slice, sums in summer.finish_slices():
        add_to_block(block_slice.select_sums(blocks[block_slice.block_id]), sums)
    return summer, blocks


def encode_blocks(plan, time_counts, blocks, seed):
    blocks = dict(blocks)
    slices = [(each, each.select_sums(blocks[each.block_id])) for each in list_slices(plan)]
    return encode_slices(plan, time_counts, slices, seed)


def assert_sums(actual, indices, addends):
    expected = np.zeros_like(actual)
    np.add.at(expected, indices, addends)
    np.testing.assert_allclose(actual, expected, rtol=1e-4, atol=1e-3)


def test_tier_sums_match_numpy(plan):
    encoding, (_, blocks) = plan.structure.encoding, sum_rows(plan, ROWS)
    rows = encode_rows(encoding, ROWS.to_batches()[0])
    for (family_index, index), sums in blocks.items():
        if family_index == DENSITY_FAMILY:
            continue
        family = plan.families[family_index]
        tier = family.tiers[index]
        keys = family.find_keys(encoding, rows, family.host_key_count) - tier["first_key"]
        own = np.flatnonzero((keys >= 0) & (keys < tier["key_count"]))
        keys, weights = keys[own], rows.weights[own]
        buckets = [encoding.time_levels.map_fine_bins(level)[rows.time_bins[own]] for level in tier["time_levels"]]
        assert_sums(sums.arrivals, (keys, buckets[ARRIVALS]), 1)
        assert_sums(sums.totals, (keys, buckets[TOTALS]), weights)
        columns = np.flatnonzero(np.diff(family.slot_starts[0]) * tier["bucket_counts"][PROFILE])[:, None]
        coarse_slots, profile_slots = (
            encoding.bin_parents[level, columns, rows.top_bins[own, columns]] + family.slot_starts[level, columns]
            for level in tier["bin_levels"][SERIES : PROFILE + 1]
        )
        assert_sums(sums.counts, (keys, buckets[COUNTS], coarse_slots), 1)
        assert_sums(sums.profile, (keys, profile_slots), weights[None, :, : sums.profile.shape[2]])
        if sums.series.shape[3] > 1:
            assert_sums(sums.series, (keys, buckets[SERIES], coarse_slots), weights[None])


def test_density_sums_match_numpy(plan):
    structure, layout, (_, blocks) = plan.structure, plan.structure.layout, sum_rows(plan, ROWS)
    rows, sums = encode_rows(structure.encoding, ROWS.to_batches()[0]), blocks[DENSITY_FAMILY, 0]
    components = (np.cumsum(structure.trees[0].children == 0) - 1)[find_leaves(structure, rows.top_bins)[0]]
    bins = layout.parents[np.arange(len(layout.parents)), rows.top_bins]
    assert_sums(sums.histograms, (components[:, None], layout.starts[:-1] + bins), 1)
    assert_sums(sums.products[:, 0], components, layout.scores[0, bins[:, 0]] * layout.scores[1, bins[:, 1]])


@pytest.mark.parametrize("row_count", [1, 3000, len(ROWS)])
@pytest.mark.parametrize("partition_count", [1, 32])
def test_merger_decodes_the_values_that_the_host_rounded(plan, row_count, partition_count):
    plan = replace(plan, partition_count=partition_count)
    summer, blocks = sum_rows(plan, ROWS[:row_count])
    coded_blocks = list(encode_blocks(plan, summer.statistics[-1].counts, blocks.items(), 7))
    decoded = dict(decode_slices(plan, Report(7, [], summer.statistics, [], coded_blocks, b"")))
    assert len(decoded) > len(blocks) or partition_count == 1
    for block_id, block in blocks.items():
        parts = [sums for block_slice, sums in decoded.items() if block_slice.block_id == block_id]
        for expected, *actual in zip(block, *parts, strict=True):
            np.testing.assert_array_equal(np.concatenate(actual), expected)


def test_sums_ignore_batch_sizes_offsets_and_values_under_nulls(plan, monkeypatch):
    expected_summer, expected_blocks = sum_rows(plan, ROWS)
    padded = pa.concat_tables([ROWS[:3], ROWS]).combine_chunks()
    margins = padded["margin"].to_numpy()
    assert np.isnan(margins).any()
    buffers = [padded["margin"].chunk(0).buffers()[0], pa.py_buffer(margins)]
    padded = padded.set_column(6, "margin", pa.Array.from_buffers(pa.float64(), len(margins), buffers))
    monkeypatch.setattr(batches, "BATCH_VALUE_COUNT", 50_000)
    monkeypatch.setattr(reports, "_MIN_PASS_BYTES", 0)
    summer, blocks = sum_rows(plan, padded[3:])
    np.testing.assert_allclose(np.hstack(summer.get_exact_totals()), np.hstack(expected_summer.get_exact_totals()))
    for block_id, block in blocks.items():
        for actual, expected in zip(block, expected_blocks[block_id], strict=True):
            if actual is not getattr(block, "products", None):  # There, NULL counts as the mean of each pass.
                np.testing.assert_allclose(actual, expected, rtol=1e-4, atol=1e-3)


def test_combined_report_has_the_exact_counts_and_totals_of_all_rows(plan):
    parts = [report_rows(SCHEMA, plan, [rows], seed) for seed, rows in enumerate([ROWS[:1], ROWS[1:900], ROWS[900:]])]
    report, (summer, expected_blocks) = combine_reports(SCHEMA, plan, parts, 9), sum_rows(plan, ROWS)
    np.testing.assert_array_equal(report.statistics[-1].counts, summer.statistics[-1].counts)
    np.testing.assert_allclose(np.hstack(report.exact_totals), np.hstack(summer.get_exact_totals()))
    list(encode_blocks(plan, summer.statistics[-1].counts, expected_blocks.items(), 0))  # Fills in the implied counts.
    for block_slice, block in decode_slices(plan, report):
        expected = block_slice.select_sums(expected_blocks[block_slice.block_id])
        is_density = block_slice.block_id[0] == DENSITY_FAMILY
        for name in ("time_counts", "histograms") if is_density else ("arrivals", "counts", "histogram", "node_counts"):
            np.testing.assert_array_equal(getattr(block, name), getattr(expected, name))


@pytest.mark.parametrize(
    ("is_combined", "partition_count", "rounding_ratio"),
    [(False, 1, 0.1), (False, 4, 0.1), (True, 4, 0.1125), (True, 32, 0.1125)],
)
def test_stored_deviations_give_the_variance_of_rounding(is_combined, partition_count, rounding_ratio):
    shards = split_rows(ROWS, 5)
    limits = msgspec.structs.replace(
        LIMITS, rounding_ratio=0.1, max_exact_total_bytes=0, partition_count=partition_count
    )
    merger, request = start_merger(shards, limits)
    answers = [answer_request(request, [shard], seed) for seed, shard in enumerate(shards)]
    if is_combined:
        partitions = zip(*(split_answer(request, answer) for answer in answers), strict=True)
        answers = [combine_answers(request, parts, 9) for parts in partitions]
    for answer in answers:
        merger.add_report(answer)
    model = open_window_model(merger.build_model())
    assert model.mixture.rounding_ratio == pytest.approx(rounding_ratio)
    encoding, family = model.mixture.structure.encoding, model.mixture.families[1]
    assert model.outliers is None and not family.exact_totals.size
    rows, weight = encode_rows(encoding, ROWS.to_batches()[0]), encoding.measure_weights["weight"][2]
    true_sums = np.bincount(rows.fine_bins[0], rows.weights[:, weight])[family.key_codes["lane"]]
    marginals, sums = family.marginals, []
    for tier in marginals.tiers:
        shape = encoding.weight_count, tier["key_count"], tier["bucket_counts"][TOTALS]
        sums.append(marginals.totals[tier["offsets"][TOTALS] :][: np.prod(shape)].reshape(shape)[weight].sum(1))
    deviations = marginals.rounding_deviations.view(np.float16)[:, weight]
    scores = (
        (np.concatenate(sums) - true_sums)
        / deviations
        / np.sqrt(rounding_ratio * TOTALS_ROUNDING_SHARE * marginals.row_counts)
    )
    assert len(scores) > 250 and abs(scores.mean()) < 0.2 and 0.85 < scores.std() < 1.15


def test_summaries_that_are_merged_early_give_the_same_keys(monkeypatch):
    def count_pair_rows():
        mixture = open_window_model(train_window(SCHEMA, [[shard] for shard in split_rows(ROWS[:30_000], 6)])).mixture
        (family,) = [family for family in mixture.families if len(family.key_codes) == 2]
        dictionaries = mixture.structure.encoding.dictionaries
        values = [dictionaries[name].take(codes).to_pylist() for name, codes in family.key_codes.items()]
        return set(zip(*values, family.marginals.row_counts.tolist(), strict=True))

    counts = ROWS[:30_000].group_by(["lane", "depot"]).aggregate([([], "count_all")])
    expected = set(zip(*counts.to_pydict().values(), strict=True))
    assert count_pair_rows() == expected
    monkeypatch.setattr(summaries, "_MIN_PENDING_BYTES", 1)
    monkeypatch.setattr(batches, "BATCH_VALUE_COUNT", 10_000)
    assert count_pair_rows() == expected


def test_rows_that_no_summary_described_are_refused():
    _, request = start_merger([ROWS[:10]], choose_limits(SCHEMA, 10, 2e6, 1))
    with pytest.raises(DraftmarkError, match='column "lane" has a value that the plan does not list'):
        answer_request(request, [ROWS], 0)


def test_damaged_messages_are_refused():
    merger, request = start_merger([ROWS[:3000]])
    report, random = answer_request(request, [ROWS[:3000]], 0), np.random.default_rng(1)
    for message, read_message in ((report, merger.add_report), (request, lambda item: answer_request(item, [ROWS], 0))):
        for offset in (1, *random.integers(len(message), size=50)):
            for damaged in (message[:offset], message[:offset] + bytes([message[offset] ^ 1]) + message[offset + 1 :]):
                with pytest.raises(DraftmarkError) as error:
                    read_message(damaged)
                assert error.value.code is ErrorCode.CORRUPT_DATA


def test_counts_of_a_trillion_rows_are_exact():
    factor, rows = 2**26, ROWS[:20_000]
    limits = choose_limits(SCHEMA, factor * len(rows), 5e6, 1)
    summary = summaries.summarize_rows(SCHEMA, msgspec.structs.replace(limits, sample_rate=1.0), [rows], 0)
    summary.row_count *= factor
    for counts in (*(item.counts for item in summary.categories.values()), summary.pairs["lane", "depot"][2]):
        counts *= factor
    merger = WindowMerger(SCHEMA, limits)
    merger.add_summary(compress_message(summary))
    merger.add_summary(answer_request(merger.request_summaries(), [rows[:5]], 1))
    request = merger.request_reports()
    plan = decompress_message(request, ReportRequest, is_writable=True)[0].plan
    summer, blocks = sum_rows(plan, rows)
    bin_sums = (sums for bins in summer.statistics for sums in (bins.counts, bins.sums, bins.squares))
    for sums in chain(bin_sums, summer.get_exact_totals(), *blocks.values()):
        sums *= factor
    coded_blocks = list(encode_blocks(plan, summer.statistics[-1].counts, blocks.items(), 0))
    report = Report(0, summer.column_summaries, summer.statistics, summer.get_exact_totals(), coded_blocks, b"")
    merger.add_report(compress_message(report))
    merger.add_report(answer_request(request, [rows[:5]], 1))
    model_set = ModelSet(SCHEMA, [open_window_model(merger.build_model())])
    by_lane = Aggregation(And(), (ColumnKey("lane"),), (Measure("count", None),))
    extra_counts = compute_truth(SCHEMA, rows[:5], by_lane)
    assert list_groups(model_set.estimate_groups(by_lane, 0.95)) == {
        key: [(factor * count + extra_counts.get(key, [0])[0],) * 3]
        for key, (count,) in compute_truth(SCHEMA, rows, by_lane).items()
    }
    filtered = Aggregation(RangeCondition("pieces", ((6, None),)), (), (Measure("sum", "weight"),))
    estimate = list_groups(model_set.estimate_groups(filtered, 0.95))[()][0][0]
    assert estimate == pytest.approx(factor * compute_truth(SCHEMA, rows, filtered)[()][0], rel=0.01)


@pytest.mark.parametrize("row_count", [1, 9, 1003])
def test_leaves_match_a_descent_in_numpy(plan, row_count):
    structure = plan.structure
    top_bins = encode_rows(structure.encoding, ROWS[:row_count].to_batches()[0]).top_bins
    for tree, leaves in zip(structure.trees, find_leaves(structure, top_bins), strict=True):
        nodes = np.zeros(row_count, np.int64)
        while len(rows := np.flatnonzero(tree.children[nodes])):
            features = tree.features[nodes[rows]]
            values = structure.feature_values[features, top_bins[rows, structure.feature_columns[features]]]
            nodes[rows] = tree.children[nodes[rows]] + (values > tree.thresholds[nodes[rows]])
        np.testing.assert_array_equal(leaves, nodes)


@pytest.mark.parametrize(("host_count", "max_bytes", "expected"), [(10, 50e6, 5), (10, 5e6, 1), (6, 50e6, 1)])
def test_merger_with_one_core_partitions_the_large_reports_of_few_hosts(host_count, max_bytes, expected):
    limits = choose_limits(SCHEMA, 100_000_000, max_bytes, host_count, is_settled=False)
    assert (limits.partition_count, partition_for_one_core(limits).partition_count) == (1, expected)


def test_report_allocates_the_sums_of_one_slice_at_a_time(plan, monkeypatch):
    key_counts = []

    def record_allocation(tier, tree_count):
        key_counts.append(tier["key_count"])
        return allocate_tier_sums(tier, tree_count)

    monkeypatch.setattr("draftmark.model.training.blocks._MAX_SLICE_VALUE_COUNT", 1)
    monkeypatch.setattr("draftmark.model.training.blocks.allocate_tier_sums", record_allocation)
    report_rows(SCHEMA, plan, [ROWS[:3000]], 0)
    assert set(key_counts) == {1}
