"""The kernels that integrate and calibrate a mixture equal a plain NumPy implementation."""

import functools
from itertools import combinations

import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.cells.constants import DEFAULT_CONSTANTS
from draftmark.model.cells.filters import compute_range_shares, create_conditions, prepare_filters
from draftmark.model.cells.groups import GROUP, ScaledMeasure
from draftmark.model.cells.integration import integrate_splits
from draftmark.model.cells.parts import Part, add_cells
from draftmark.model.cells.row_masks import PASSING, mark_rows
from draftmark.model.cells.time_groups import select_all_time
from draftmark.model.format.model import CORRELATION_SCALE, COUNT, HISTOGRAM_SCALE, MOMENT_COUNT, SQUARE
from draftmark.model.format.packed_mixture import pack_mixture
from draftmark.model.query.conjunctions import ALL_TIME
from draftmark.model.query.group_ids import build_id_table
from draftmark.model.query.sampled_rows import RowDigits, RowSelection, add_selected_rows, list_sampled_rows
from draftmark.model.simd.structs import PackedStructs
from tests.model.awkward_tables import convert_hours
from tests.model.model_helpers import draw_zipf, encode_text, infer_table, train_model

ROW_COUNT = 200_000
FILTER_SETS = [("x",), ("y", "kind"), ("x", "z"), ("x", "y", "z"), ("kind", "z", "y", "x")]


@functools.cache
def build_mixture():
    random = np.random.default_rng(1)
    accounts, factors = draw_zipf(random, 4, ROW_COUNT), random.normal(0, 1, (4, ROW_COUNT))
    columns = {
        "ts": convert_hours(np.sort(random.uniform(0, 24, ROW_COUNT))),
        "account": accounts,
        "kind": encode_text((draw_zipf(random, 12, ROW_COUNT) + (factors[0] > 0)) % 12),
        "x": factors[0] + factors[1] + accounts / 2,
        "y": pa.array(np.exp((factors[0] + factors[2]) / 2), mask=random.random(ROW_COUNT) < 0.2),
        "z": np.rint(3 * (factors[3] - factors[0])).astype(np.int64),
    }
    return train_model(*infer_table(columns, "account")).mixture


def compute_pass_shares(model, names):
    indices, ranges = model.structure.encoding.column_indices, {"x": (-0.7, 1.9), "y": (0.8, np.inf), "z": (-30, 2)}
    return {
        indices[name]: compute_range_shares(model.fine_bins[indices[name]], np.array([ranges[name]], float))
        if name in ranges
        else (np.arange(12) % 3 != 1).astype(np.float32)
        for name in names
    }


def integrate_components(model, density, functions):
    """Return each component's mean of the product of `functions`, which map a column to a value per histogram bin."""
    layout, means, slopes = model.structure.layout, {}, {}
    for column, values in functions.items():
        histograms = density.histograms[layout.starts[column] : layout.starts[column + 1]].view(np.float16)
        histograms = histograms / histograms.sum(0, dtype=float).clip(HISTOGRAM_SCALE / 2)
        scores = (layout.scores[column, : len(values), None] - density.centers[column]) / density.deviations[column]
        means[column], slopes[column] = values @ histograms, values @ (histograms * np.nan_to_num(scores))
    total = np.prod(list(means.values()), 0)
    for first, second in combinations(sorted(functions), 2):
        correlations = density.correlations[second * (second - 1) // 2 + first] / CORRELATION_SCALE
        others = np.prod([means[column] for column in functions if column not in (first, second)], 0)
        total = total + correlations * slopes[first] * slopes[second] * others
    return total


def integrate_subsets(model, density, pass_shares, measure):
    """Return [subset of `pass_shares`, moment, component]."""
    encoding, layout, bins = model.structure.encoding, model.structure.layout, model.fine_bins[measure]
    moments = [bins.counts, bins.counts * (np.arange(len(bins.counts)) > 0), bins.sums, bins.squares]
    values = np.empty((2 ** len(pass_shares), MOMENT_COUNT, density.centers.shape[1]))
    for subset, moment in np.ndindex(values.shape[:2]):
        sums, functions = {measure: moments[moment]}, {}
        for bit, (column, shares) in enumerate(pass_shares.items()):
            if subset >> bit & 1:
                sums[column] = sums.get(column, model.fine_bins[column].counts) * shares
        for column, fine_sums in sums.items():
            edges = encoding.columns[column].levels.get_edges(layout.levels[column])[:-1]
            counts = np.add.reduceat(model.fine_bins[column].counts, edges)
            functions[column] = np.add.reduceat(fine_sums, edges) / counts.clip(1)
        values[subset, moment] = integrate_components(model, density, functions)
    return values


def compute_component_weights(density, excesses):
    """`excesses` maps a split to the share of the rows that go left beyond the table's proportion."""
    weights = np.ones(len(density.children))
    for split, (node, share) in enumerate(zip(density.split_nodes, density.left_shares, strict=True), 1):
        weights[2 * split - 1] = weights[node] * share + excesses.get(split, 0)
        weights[2 * split] = weights[node] - weights[2 * split - 1]
    return weights[density.children == 0]


def rake_subsets(subset_shares, marginals):
    """Return the share that passes all filters, after scaling the pass/fail patterns to their `marginals`."""
    patterns = np.arange(len(subset_shares))
    shares = np.linalg.solve(patterns & patterns[:, None] == patterns[:, None], subset_shares)
    for bit, marginal in [*enumerate(marginals)] * 50:
        is_passing = patterns >> bit & 1 == 1
        shares *= np.where(is_passing, marginal / shares[is_passing].sum(), (1 - marginal) / shares[~is_passing].sum())
    return shares[-1]


def estimate_counts(model, pass_shares):
    keys = np.arange(len(model.families[1].marginals.row_counts))
    groups = np.zeros((len(keys), 1), GROUP)
    packed, conditions = pack_mixture(model), create_conditions(pass_shares)
    mask = mark_rows(packed, conditions)
    part = Part(
        1,
        keys,
        keys.astype(np.int32),
        conditions,
        mask,
        select_all_time(packed),
        (ALL_TIME.ranges, ALL_TIME.groups),
        0.0,
        np.zeros(0),
        np.zeros(0, np.uint16),
    )
    add_cells(packed, part, ScaledMeasure(), PackedStructs([DEFAULT_CONSTANTS]), groups)
    return groups["sums"][:, 0, COUNT]


@pytest.mark.parametrize("names", FILTER_SETS)
def test_split_values_give_the_moments_of_any_component_weights(names):
    model = build_mixture()
    pass_shares = compute_pass_shares(model, names)
    measure = model.structure.encoding.column_indices["y"]
    pass_shares = dict(sorted(pass_shares.items(), key=lambda item: item[0] != measure))
    prepared = prepare_filters(pack_mixture(model), measure, create_conditions(pass_shares), 1.0)
    for density, weights in zip(model.densities, model.families[1].component_weights, strict=True):
        values = integrate_subsets(model, density, pass_shares, measure)
        split_values = integrate_splits(density, model.structure.layout, prepared.factors)
        for start, stop in [(0, 0), *zip(weights.starts, weights.starts[1:], strict=False)]:
            splits, excesses = weights.splits[start:stop], weights.excesses[start:stop]
            expected = values @ compute_component_weights(density, dict(zip(splits, excesses, strict=True)))
            assert split_values[0] + excesses @ split_values[splits] == pytest.approx(expected.ravel(), rel=1e-3)


@pytest.mark.parametrize("names", FILTER_SETS[1:])
def test_calibrated_counts_lie_between_those_of_the_raked_trees(names):
    model = build_mixture()
    family, pass_shares = model.families[1], compute_pass_shares(model, names)
    row_counts, measure = family.marginals.row_counts, model.structure.encoding.column_indices["y"]
    marginals = np.array([estimate_counts(model, dict([item])) / row_counts for item in pass_shares.items()])
    expected = np.empty((len(model.densities), len(row_counts)))
    for tree, (density, weights) in enumerate(zip(model.densities, family.component_weights, strict=True)):
        values = integrate_subsets(model, density, pass_shares, measure)[:, COUNT]
        for key, row_count in enumerate(row_counts):
            entries = slice(*weights.starts[key : key + 2])
            excesses = dict(zip(weights.splits[entries], weights.excesses[entries], strict=True))
            subset_shares = values @ compute_component_weights(density, excesses)
            expected[tree, key] = row_count * rake_subsets(subset_shares, marginals[:, key])
    counts = estimate_counts(model, pass_shares)
    assert counts == pytest.approx(counts.clip(expected.min(0), expected.max(0)), rel=1e-3)


@pytest.mark.parametrize("names", [(), *FILTER_SETS])
def test_sampled_rows_add_their_weighted_moments(names):
    model = build_mixture()
    sample, encoding, pass_shares = model.sample, model.structure.encoding, compute_pass_shares(model, names)
    ranges = sample.times[np.array([[3, 5], [5, 1001], [2007, 2007], [4000, len(sample.times) - 1]])]
    packed, conditions, indices = pack_mixture(model), create_conditions(pass_shares), encoding.column_indices
    bounds, accounts = sample.times.searchsorted(ranges), np.arange(4)
    selection = RowSelection(mark_rows(packed, conditions), conditions, bounds, np.array([0, 1, 1, 2]))
    groups, bins = np.zeros((4, 3), GROUP), model.fine_bins[indices["y"]]
    digits = RowDigits(0, np.array([indices["account"]]), np.array([0, 4]), accounts)
    add_selected_rows(packed, selection, digits, build_id_table([accounts], 4), ScaledMeasure(indices["y"]), groups)
    weights = np.ones(len(sample.times))
    for column, shares in pass_shares.items():
        weights *= shares[sample.columns[encoding.columns[column].name]]
    fine_bins = sample.columns["y"]
    moments = np.array([np.ones(len(weights)), fine_bins > 0, bins.sums[fine_bins] / bins.counts[fine_bins]])
    for account, time_group in np.ndindex(groups.shape):
        low, high = ranges[[0, 1, 3][time_group]]
        is_member = (sample.columns["account"] == account) & (sample.times >= low) & (sample.times < high)
        group, expected = groups[account, time_group], moments @ (weights * is_member) / sample.rate
        assert group["sampled"][:SQUARE] == pytest.approx(expected, rel=1e-5)
        assert group["certain_counts"][COUNT] == np.count_nonzero(weights * is_member == 1)


@pytest.mark.parametrize("run_length", [1, 7, 400])
@pytest.mark.parametrize("ranges", [[(-np.inf, 0.5)], [(0.25, 0.5), (0.75, np.inf)]])
def test_masks_list_the_rows_and_weights_of_any_runs_of_bins(run_length, ranges):
    model, random, pass_shares = build_mixture(), np.random.default_rng(2), {}
    values = random.choice([-np.inf, 0.0, 0.25, 0.5, 0.75], len(model.sample.times))
    is_in_range = np.sum([(low <= values) & (values < high) for low, high in ranges], 0, np.float32)
    expected = is_in_range.copy()
    for name in ("x", "z"):
        column = model.structure.encoding.column_indices[name]
        size = len(model.fine_bins[column].counts)
        pass_shares[column] = np.float32([0.5, 1, 0, 1, 0.25])[np.arange(size) // run_length % 5]
        expected *= pass_shares[column][model.sample.columns[name]]
    packed, conditions = pack_mixture(model), create_conditions(pass_shares)
    mask, bounds = mark_rows(packed, conditions), np.array([[0, 70], [70, 128], [128, len(values)]])
    flags = np.pad(is_in_range > 0, (0, 64 * len(mask) - len(values)))
    mask[:, PASSING] &= np.packbits(flags, bitorder="little").view(np.uint64)
    rows, weights, _ = list_sampled_rows(packed, RowSelection(mask, conditions, bounds, np.arange(3)))
    assert rows.tolist() == expected.nonzero()[0].tolist()
    assert weights.tolist() == expected[rows].tolist()
