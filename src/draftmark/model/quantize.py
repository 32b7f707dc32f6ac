"""Conversion of a key's summed pieces into its record: quantized tables, and measurements of their misfit.

No code rounds a non-empty cell to zero, so an empty cell proves that no row is there.
"""

import numpy as np

from draftmark.model.accumulate import LOWER_HALF_ROWS, NEIGHBOR_PAIRS, TIED_PAIRS, Pieces, get_product_level
from draftmark.model.jit import compile_helper, compile_kernel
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

PREFIX_SCALE = 2.0**32 - 1
CDF_SCALE = 65535
LOGIT_SCALE = 12.0
MAX_BUCKET_MISFIT = 4.0
_SMOOTH_LOGIT = 0.25
_ABRUPT_PEAK = 0.4
DRIFT_CUMULATIVE, DRIFT_PEAK = range(2)


@compile_helper
def decode_cdf(code: int) -> float:
    """Map a 16-bit code to a cumulative share by the smoothstep curve, which is finest in both tails."""
    position = code * (1 / CDF_SCALE)
    return position * position * (3 - 2 * position)


@compile_helper
def decode_share(code: int) -> float:
    return code * (code * (1 / 255**2))


@compile_helper
def _encode_share(share: float) -> int:
    return int(np.ceil(255 * np.sqrt(min(share, 1.0)))) if share > 0 else 0


@compile_helper
def _encode_cdf(masses: np.ndarray, codes: np.ndarray) -> None:
    total, cumulative = 0.0, 0.0
    for mass in masses:
        total += mass
    for index, mass in enumerate(masses):
        cumulative += mass
        position = 0.5 - np.sin(np.arcsin(max(1 - 2 * cumulative / total, -1.0)) / 3) if total > 0 else 0.0
        code = max(int(np.rint(CDF_SCALE * position)), codes[index] + 1) if mass > 0 else codes[index]
        codes[index + 1] = min(code, CDF_SCALE)
    ceiling = CDF_SCALE
    for index in range(len(masses) - 1, -1, -1):
        codes[index + 1] = ceiling if ceiling == CDF_SCALE and total > 0 else min(codes[index + 1], ceiling)
        ceiling = codes[index + 1] - (masses[index] > 0)


@compile_helper
def _encode_tables(
    source: np.ndarray, starts: np.ndarray, period_count: int, weight_count: int, target: np.ndarray
) -> None:
    """Turn masses [period, table, cell, weight] into square-root codes [weight, table, period, cell]."""
    size = starts[-1]
    for period in range(period_count):
        for table in range(len(starts) - 1):
            cell_count = starts[table + 1] - starts[table]
            for weight in range(weight_count):
                masses = source[(period * size + starts[table]) * weight_count + weight :]
                codes = target[(weight * size + starts[table]) * period_count + period * cell_count :]
                largest = 0.0
                for cell in range(cell_count):
                    largest = max(largest, masses[cell * weight_count])
                for cell in range(cell_count * (largest > 0)):
                    mass = masses[cell * weight_count]
                    codes[cell] = max(int(255 * np.sqrt(mass / largest) + 0.5), int(mass > 0))


@compile_helper
def _subtract_noise(deviation: float, variance: float, sigma_count: float) -> float:
    return np.sqrt(max(0.0, deviation * deviation - sigma_count * sigma_count * variance))


@compile_kernel
def _measure_bucket_misfits(
    counts: np.ndarray, halves: np.ndarray, first_fine: np.ndarray, cumulative_rows: np.ndarray, codes: np.ndarray
) -> None:
    """Measure how far the key's arrival rate within each bucket departs from the whole table's."""
    table_rows = np.diff(cumulative_rows[first_fine[: len(counts) + 1]])
    misfits, excess, weight = np.zeros(len(counts)), 0.0, 1e-9
    for bucket in np.flatnonzero(counts):
        count, middle = counts[bucket], (first_fine[bucket] + first_fine[bucket + 1]) >> 1
        share = (cumulative_rows[middle] - cumulative_rows[first_fine[bucket]]) / table_rows[bucket]
        if 0 < share < 1:
            imbalance, variance = (
                (halves[bucket] / count - share) / (share * (1 - share)),
                1 / (count * share * (1 - share)),
            )
            misfits[bucket] = _subtract_noise(imbalance, variance, 1.5)
            excess += min(imbalance**2 - variance, 4.0) * count
            weight += count
        for neighbor in (bucket - 1, bucket + 1):
            if 0 <= neighbor < len(counts) and table_rows[neighbor] > 0:
                expected = count * table_rows[neighbor] / table_rows[bucket]
                step = _subtract_noise(counts[neighbor] / expected - 1, 1 / count + 1 / expected, 1.5)
                misfits[bucket] = max(misfits[bucket], 0.5 * min(step, 3.0))
    floor = 0.7 * np.sqrt(max(excess, 0.0) / weight)
    for bucket in range(len(counts)):
        codes[bucket] = _encode_share(max(misfits[bucket], floor) / MAX_BUCKET_MISFIT)


@compile_kernel
def _measure_bin_shapes(
    counts: np.ndarray, tests: np.ndarray, knots: np.ndarray, is_integer: bool, codes: np.ndarray
) -> None:
    """Store per bin the log-odds of its lower half against a flat density, and the share of its largest point mass."""
    excess, weight = 0.0, 1e-9
    for index, count in enumerate(counts):
        width = knots[index + 1] - knots[index]
        flat_share = np.ceil(width / 2) / width if is_integer and 1 < width < np.inf else 0.5
        lower_share = (tests[3 * index + LOWER_HALF_ROWS] + flat_share) / (count + 1)
        logit = np.log(lower_share / max(1 - lower_share, 1e-9) * (1 - flat_share) / flat_share)
        codes[2 * index] = min(max(np.rint(128 + LOGIT_SCALE * logit), 1), 255)
        if 0 < tests[3 * index + LOWER_HALF_ROWS] < count and index < len(counts) - 1:
            excess += min(logit**2 - 4 / count, 1.0) * count
            weight += count
        pair_count = tests[3 * index + NEIGHBOR_PAIRS]
        excess_ties = tests[3 * index + TIED_PAIRS] - (pair_count / width if is_integer and width >= 1 else 0.0)
        codes[2 * index + 1] = _encode_share(np.sqrt(max(excess_ties, 0.0) / max(pair_count, 1.0)))
    # Where many bins are lopsided the density is lumpy, and a bin that looks even is so only by chance.
    floor = _encode_share(0.25 * (np.sqrt(max(excess, 0.0) / weight) - _SMOOTH_LOGIT))
    for index in range(len(counts)):
        codes[2 * index + 1] = max(codes[2 * index + 1], floor)


@compile_helper
def _measure_drift(masses: np.ndarray, counts: np.ndarray, unit_variance: float) -> tuple[float, float]:
    """Compare `masses` with a constant mass per row over the buckets of a window, discounting sampling noise.

    Return the largest cumulative deviation, and the largest deviation per row of one bucket.
    """
    total_mass, total_count = 0.0, 0.0
    for bucket in range(len(counts)):
        total_mass += masses[bucket]
        total_count += counts[bucket]
    cumulative = seen_count = largest = peak = 0.0
    for bucket in range(len(counts)):
        count = counts[bucket]
        if count > 0:
            deviation = masses[bucket] - count * total_mass / total_count
            cumulative += deviation
            seen_count += count
            excess = _subtract_noise(deviation, unit_variance * count * (1 - count / total_count), 2.5)
            variance = unit_variance * seen_count * (1 - seen_count / total_count)
            largest = max(largest, excess, _subtract_noise(cumulative, variance, 2.5))
            peak = max(peak, excess / count)
    return largest, peak


@compile_kernel
def _measure_drifts(
    tiers: Tiers,
    tier: int,
    levels: TimeLevels,
    sums: np.ndarray,
    squares: np.ndarray,
    probes: np.ndarray,
    codes: np.ndarray,
) -> None:
    """Measure, per window, how each feature's distribution and each weight's mean change within the window."""
    offsets, starts, feature_count = tiers.offsets[tier], tiers.cell_starts[tier, PROBE], len(tiers.features)
    window_count = 1 << offsets.window_level
    bounds = levels.bucket_of_fine[offsets.bucket_level][levels.first_fine[offsets.window_level, : window_count + 1]]
    totals = sums.sum(0)
    for window in range(window_count):
        first, last = bounds[window], bounds[window + 1]
        counts, window_codes = sums[first:last, 0], codes[2 * window * (feature_count + tiers.weight_count) :]
        row_count = counts.sum()
        shared_drift = shared_peak = 0.0
        for feature in range(feature_count * (row_count > 0)):
            largest = peak = drift_sum = peak_sum = 0.0
            for cell in range(starts[feature], starts[feature + 1]):
                masses = probes[first:last, cell]
                share = masses.sum() / row_count
                cell_drift, cell_peak = _measure_drift(masses, counts, share * (1 - share))
                largest, peak = max(largest, cell_drift), max(peak, cell_peak)
                drift_sum, peak_sum = drift_sum + cell_drift, peak_sum + cell_peak
            # Half the sum is the total variation, which bounds the drift of any union of cells.
            drift, peak = max(largest, drift_sum / 2) / row_count, max(peak, peak_sum / 2)
            window_codes[2 * feature + DRIFT_CUMULATIVE] = _encode_share(drift)
            window_codes[2 * feature + DRIFT_PEAK] = _encode_share(peak)
            # An abrupt change in one feature means other rows, which can differ elsewhere within a probe cell.
            abruptness = min(peak / _ABRUPT_PEAK, 1.0) ** 2
            shared_drift, shared_peak = max(shared_drift, drift * abruptness), max(shared_peak, peak * abruptness)
        for feature in range(feature_count):
            for field, share in ((DRIFT_CUMULATIVE, shared_drift), (DRIFT_PEAK, shared_peak)):
                window_codes[2 * feature + field] = max(window_codes[2 * feature + field], _encode_share(share))
        for weight in range(1, tiers.weight_count):
            total = sums[first:last, weight].sum()
            if total > 0:
                variance = max(0.0, squares[weight] / totals[0] - (totals[weight] / totals[0]) ** 2)
                largest, peak = _measure_drift(sums[first:last, weight], counts, variance)
                window_codes[2 * (feature_count + weight) + DRIFT_CUMULATIVE] = _encode_share(largest / total)
                window_codes[2 * (feature_count + weight) + DRIFT_PEAK] = _encode_share(peak * row_count / total)


@compile_kernel
def _measure_pair_drifts(
    tiers: Tiers,
    tier: int,
    levels: TimeLevels,
    counts: np.ndarray,
    probes: np.ndarray,
    products: np.ndarray,
    codes: np.ndarray,
) -> None:
    """Measure how much the correlation of each pair's probe cells varies within an epoch, beyond sampling noise."""
    offsets, starts, feature_count = tiers.offsets[tier], tiers.cell_starts[tier, PROBE], len(tiers.features)
    level, pair_count = get_product_level(offsets), tiers.pair_starts.shape[1] - 1
    row_counts, moments = np.zeros(1 << level), np.zeros((1 << level, feature_count, 2))
    for bucket in np.flatnonzero(counts):
        period = levels.bucket_of_fine[level, levels.first_fine[offsets.bucket_level, bucket]]
        row_counts[period] += counts[bucket]
        for feature in range(feature_count):
            for cell in range(starts[feature + 1] - starts[feature]):
                moments[period, feature, 0] += probes[bucket, starts[feature] + cell] * np.float64(cell)
                moments[period, feature, 1] += probes[bucket, starts[feature] + cell] * np.float64(cell * cell)
    overall = moments.sum(0) / row_counts.sum()
    deviations = np.sqrt(np.maximum(overall[:, 1] - overall[:, 0] ** 2, 1e-3))
    periods = np.flatnonzero(row_counts > 1)
    epochs = levels.bucket_of_fine[offsets.pair_level][levels.first_fine[level][periods]]
    epoch_rows, epoch_sums = np.zeros(1 << offsets.pair_level), np.zeros(1 << offsets.pair_level)
    pair = 0
    for first in range(feature_count):
        for second in range(first + 1, feature_count):
            epoch_rows[:], epoch_sums[:], square_sum = 0, 0, 0.0
            for index, period in enumerate(periods):
                count = row_counts[period]
                covariance = (
                    products[period * pair_count + pair]
                    - moments[period, first, 0] * moments[period, second, 0] / count
                )
                correlation = covariance / (count * deviations[first] * deviations[second])
                epoch_rows[epochs[index]] += count
                epoch_sums[epochs[index]] += count * correlation
                square_sum += count * correlation**2
            chi_square = square_sum - (epoch_sums**2 / np.maximum(epoch_rows, 1)).sum()
            freedom = len(periods) - np.count_nonzero(epoch_rows)
            codes[pair] = _encode_share(
                np.sqrt(max(0.0, chi_square - freedom - 2 * np.sqrt(2 * freedom)) / row_counts.sum())
            )
            pair += 1


@compile_kernel
def _write_shape(
    tiers: Tiers,
    tier: int,
    levels: TimeLevels,
    sums: np.ndarray,
    squares: np.ndarray,
    tables: np.ndarray,
    record: np.ndarray,
) -> None:
    offsets, starts, weight_count = tiers.offsets[tier], tiers.cell_starts[tier], tiers.weight_count
    feature_count, knots = len(tiers.features), record[: offsets.edges].view(np.float64)
    masses = tables[: offsets.piece_bin_tests].reshape(starts[BINS, -1], weight_count)
    cdfs = record[offsets.cdfs : offsets.bucket_misfits].view(np.uint16)
    for feature in range(feature_count):
        first, last = starts[BINS, feature], starts[BINS, feature + 1]
        for weight in range(weight_count):
            _encode_cdf(
                masses[first:last, weight], cdfs[weight * (starts[BINS, -1] + feature_count) + first + feature :]
            )
        if tiers.features[feature, KIND] != CATEGORICAL:
            _measure_bin_shapes(
                masses[first:last, 0],
                tables[offsets.piece_bin_tests + 3 * first :],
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
        _encode_tables(tables[source:], table_starts, 1 << level, table_weights, record[target:])
    probes = tables[offsets.piece_probes : offsets.piece_products].reshape(len(sums), starts[PROBE, -1])
    _measure_drifts(tiers, tier, levels, sums, squares, probes, record[offsets.drifts :])
    if tiers.pair_starts[tier, -1] > 0:
        products = tables[offsets.piece_products :]
        _measure_pair_drifts(tiers, tier, levels, sums[:, 0], probes, products, record[offsets.pair_drifts :])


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
            dispersions[weight] = min(squares[weight] / totals[weight], totals[weight])
            cumulative = 0.0
            for bucket in range(bucket_count):
                cumulative += sums[bucket, weight]
                prefixes[weight * bucket_count + bucket] = np.rint(min(cumulative / totals[weight], 1.0) * PREFIX_SCALE)
        first_fine = levels.first_fine[offsets.bucket_level]
        halves = piece[offsets.piece_halves :]
        _measure_bucket_misfits(sums[:, 0], halves, first_fine, cumulative_rows, record[offsets.bucket_misfits :])
        if tier >= FIRST_SHAPED_TIER:
            _write_shape(tiers, tier, levels, sums, squares, pieces.tables[pieces.table_starts[key] :], record)
