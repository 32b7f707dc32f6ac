"""Conversion of each key's summed pieces into its record."""

import numpy as np

from draftmark.model.jit import compile_kernel
from draftmark.model.leaf_training.misfits import (
    measure_bin_shapes,
    measure_bucket_misfits,
    measure_drifts,
    measure_gaps,
    measure_pair_drifts,
)
from draftmark.model.leaf_training.pieces import Pieces
from draftmark.model.quantize import PREFIX_SCALE, encode_cdf, encode_tables, round_up_mantissa
from draftmark.model.tiers import (
    BINS,
    BUCKETS_TIER,
    CATEGORICAL,
    FIRST_SHAPED_TIER,
    INTEGER,
    KIND,
    PROBE,
    TOTALS_TIER,
    WINDOW,
    Tiers,
)
from draftmark.model.time_grid import TimeLevels


@compile_kernel
def _write_shape(
    tiers: Tiers,
    tier: int,
    levels: TimeLevels,
    sums: np.ndarray,
    totals: np.ndarray,
    squares: np.ndarray,
    tables: np.ndarray,
    moments: np.ndarray,
    record: np.ndarray,
) -> None:
    offsets, starts, weight_count = tiers.offsets[tier], tiers.cell_starts[tier], tiers.weight_count
    feature_count, knots = len(tiers.features), record[: offsets.edges].view(np.float64)
    masses = tables[: offsets.piece_bin_tests].reshape(starts[BINS, -1], weight_count)
    cdfs = record[offsets.cdfs : offsets.bucket_misfits].view(np.uint16)
    for feature in range(feature_count):
        first, last = starts[BINS, feature], starts[BINS, feature + 1]
        for weight in range(weight_count):
            encode_cdf(
                masses[first:last, weight], cdfs[weight * (starts[BINS, -1] + feature_count) + first + feature :]
            )
        if tiers.features[feature, KIND] != CATEGORICAL:
            measure_bin_shapes(
                masses[first:last, 0],
                tables[offsets.piece_bin_tests + 3 * first :],
                knots[tiers.knot_starts[tier, feature] :],
                tiers.features[feature, KIND] == INTEGER,
                record[offsets.bin_shapes + 2 * first :],
            )
            record[offsets.modalities + feature] = measure_gaps(
                masses[first:last, 0],
                knots[tiers.knot_starts[tier, feature] :],
                tiers.features[feature, KIND] == INTEGER,
                record[offsets.bin_shapes + 2 * first :],
            )
    for source, table_starts, level, table_weights, target in (
        (offsets.piece_windows, starts[WINDOW], offsets.window_level, np.int64(weight_count), offsets.windows),
        (offsets.piece_pairs, tiers.pair_starts[tier], offsets.pair_level, offsets.pair_weights, offsets.pairs),
        (
            offsets.piece_triples,
            tiers.triple_starts[tier],
            offsets.triple_level,
            offsets.triple_weights,
            offsets.triples,
        ),
    ):
        encode_tables(tables[source:], table_starts, 1 << level, table_weights, record[target:])
    probes = tables[offsets.piece_probes : offsets.piece_products].reshape(len(sums), starts[PROBE, -1])
    measure_drifts(tiers, tier, levels, sums, totals, squares, probes, record[offsets.drifts :])
    if tiers.pair_starts[tier, -1] > 0:
        products = tables[offsets.piece_products :]
        measure_pair_drifts(tiers, tier, levels, sums[:, 0], probes, products, moments, record[offsets.pair_drifts :])


@compile_kernel
def write_records(
    tiers: Tiers,
    levels: TimeLevels,
    cumulative_rows: np.ndarray,
    pieces: Pieces,
    record_starts: np.ndarray,
    records: np.ndarray,
) -> None:
    """Fill the zeroed `records`. `cumulative_rows` counts the table's rows before each finest time bucket."""
    weight_count = tiers.weight_count
    moments = np.empty((levels.first_fine.shape[1], len(tiers.features) + 2))
    for key, tier in enumerate(pieces.key_tiers):
        if tier < TOTALS_TIER or cumulative_rows[-1] == 0:
            continue
        offsets, record = tiers.offsets[tier], records[record_starts[key] : record_starts[key + 1]]
        for index in range(offsets.grid_bytes):
            record[index] = pieces.grids[pieces.grid_starts[key] + index]
        piece = pieces.totals[pieces.total_starts[key] : pieces.total_starts[key + 1]]
        bucket_count = 1 << offsets.bucket_level
        sums = piece[: offsets.piece_squares].reshape(bucket_count, weight_count)
        totals = record[offsets.totals : offsets.dispersions].view(np.float64)
        for bucket in range(bucket_count):
            for weight in range(weight_count):
                totals[weight] += sums[bucket, weight]
        if tier < BUCKETS_TIER:
            continue
        squares = piece[offsets.piece_squares : offsets.piece_halves]
        dispersions = record[offsets.dispersions : offsets.prefixes].view(np.float64)
        prefixes = record[offsets.prefixes : offsets.cdfs].view(np.uint32)
        for weight in range(weight_count):
            if totals[weight] == 0:
                continue
            dispersions[weight] = round_up_mantissa(min(squares[weight] / totals[weight], totals[weight]))
            cumulative = 0.0
            for bucket in range(bucket_count):
                cumulative += sums[bucket, weight]
                prefixes[weight * bucket_count + bucket] = np.rint(min(cumulative / totals[weight], 1.0) * PREFIX_SCALE)
        first_fine = levels.first_fine[offsets.bucket_level]
        halves = piece[offsets.piece_halves :]
        measure_bucket_misfits(sums[:, 0], halves, first_fine, cumulative_rows, record[offsets.bucket_misfits :])
        if tier >= FIRST_SHAPED_TIER:
            _write_shape(
                tiers, tier, levels, sums, totals, squares, pieces.tables[pieces.table_starts[key] :], moments, record
            )


def read_totals(tiers: Tiers, key_tiers: np.ndarray, record_starts: np.ndarray, records: np.ndarray) -> np.ndarray:
    """Return totals[weight, key that has totals]."""
    keys = np.flatnonzero(key_tiers >= TOTALS_TIER)
    starts = (record_starts[keys] + tiers.offsets["totals"][key_tiers[keys]]) // 8
    return records.view(np.float64)[starts + np.arange(tiers.weight_count)[:, None]]
