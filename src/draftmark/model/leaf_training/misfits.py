"""Measurements of how far a key's rows depart from what its record's tables imply. Intervals widen by them."""

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_training.pieces import LOWER_HALF_ROWS, NEIGHBOR_PAIRS, TIED_PAIRS, get_product_level
from draftmark.model.quantize import (
    DRIFT_CUMULATIVE,
    DRIFT_PEAK,
    LOGIT_SCALE,
    MAX_BUCKET_MISFIT,
    decode_share,
    encode_share,
)
from draftmark.model.tiers import PROBE, Tiers
from draftmark.model.time_grid import TimeLevels

_SMOOTH_LOGIT = 0.25
_ABRUPT_PEAK = 0.4
_VALLEY_LUMP = 0.6
_MIN_VALLEY_DEPTH = 0.5
_MULTIMODAL_VALLEY_COUNT = 3
_SPARSE_LUMP = 0.1
_SENTINEL_WIDTH_RATIO = 1000.0
_TRIM_SIGMAS = 2.2
_BURST_SIGMAS = 4.0
_BURST_MARGIN = 1.5  # The ends of a burst lie in periods that do not stand out.


@compile_helper
def _subtract_noise(deviation: float, variance: float, sigma_count: float) -> float:
    return np.sqrt(max(0.0, deviation * deviation - sigma_count * sigma_count * variance))


@compile_helper
def _sum_column(table: np.ndarray, column: int, first: int, last: int) -> float:
    total = 0.0
    for row in range(first, last):
        total += table[row, column]
    return total


@compile_helper
def _count_table_rows(first_fine: np.ndarray, cumulative_rows: np.ndarray, bucket: int) -> int:
    return cumulative_rows[first_fine[bucket + 1]] - cumulative_rows[first_fine[bucket]]


@compile_helper
def measure_bucket_misfits(
    counts: np.ndarray, halves: np.ndarray, first_fine: np.ndarray, cumulative_rows: np.ndarray, codes: np.ndarray
) -> None:
    """Measure how far the key's arrival rate within each bucket departs from the whole table's."""
    excess, weight = 0.0, 1e-9
    for bucket in range(len(counts)):
        count, middle = counts[bucket], (first_fine[bucket] + first_fine[bucket + 1]) >> 1
        if count == 0:
            continue
        table_rows, misfit = _count_table_rows(first_fine, cumulative_rows, bucket), 0.0
        share = (cumulative_rows[middle] - cumulative_rows[first_fine[bucket]]) / table_rows
        if 0 < share < 1:
            imbalance, variance = (
                (halves[bucket] / count - share) / (share * (1 - share)),
                1 / (count * share * (1 - share)),
            )
            misfit = _subtract_noise(imbalance, variance, 1.5)
            excess += min(imbalance**2 - variance, 4.0) * count
            weight += count
        for neighbor in (bucket - 1, bucket + 1):
            is_inside = 0 <= neighbor < len(counts)
            neighbor_rows = _count_table_rows(first_fine, cumulative_rows, neighbor) if is_inside else 0
            if neighbor_rows > 0:
                expected = count * neighbor_rows / table_rows
                step = _subtract_noise(counts[neighbor] / expected - 1, 1 / count + 1 / expected, 1.5)
                # Next to a nearly empty bucket, the rows can be one burst anywhere within their own.
                misfit = max(misfit, min(0.5 * step + 3 * min(step, 1.0) ** 6, MAX_BUCKET_MISFIT))
        codes[bucket] = encode_share(misfit / MAX_BUCKET_MISFIT)
    floor = encode_share(0.7 * np.sqrt(max(excess, 0.0) / weight) / MAX_BUCKET_MISFIT)
    for bucket in range(len(counts)):
        codes[bucket] = max(codes[bucket], floor)


@compile_helper
def measure_bin_shapes(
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
        codes[2 * index + 1] = encode_share(np.sqrt(max(excess_ties, 0.0) / max(pair_count, 1.0)))
    # Where many bins are lopsided the density is lumpy, and a bin that looks even is so only by chance.
    floor = encode_share(0.25 * (np.sqrt(max(excess, 0.0) / weight) - _SMOOTH_LOGIT))
    for index in range(len(counts)):
        codes[2 * index + 1] = max(codes[2 * index + 1], floor)


@compile_helper
def measure_gaps(counts: np.ndarray, knots: np.ndarray, is_integer: bool, codes: np.ndarray) -> bool:
    """Raise the lump of each bin that spans a gap between two modes. Return whether the feature is multimodal.

    The rows of such a bin lie at its ends, although its halves may look even. Integers that use few of their
    range's values are taken for codes, each of which is a mode.
    """
    bin_count, valley_count, sparse_count = len(counts), 0, 0
    central_width = knots[bin_count - bin_count // 4] / 2 - knots[max(bin_count // 4, 1)] / 2
    for index in range(bin_count):
        width, lump = knots[index + 1] / 2 - knots[index] / 2, 0.0
        sparse_count += is_integer and width > 1 and decode_share(codes[2 * index + 1]) > _SPARSE_LUMP
        if 0 < index < bin_count - 1:
            left, right = knots[index] / 2 - knots[index - 1] / 2, knots[index + 2] / 2 - knots[index + 1] / 2
            if min(left, width, right) > 0:
                lower_density = min(counts[index - 1] / left, counts[index + 1] / right)
                depth = max(1 - (counts[index] + 3 * np.sqrt(counts[index]) + 3) / width / lower_density, 0.0)
                lump = _VALLEY_LUMP * depth**2
                valley_count += depth > _MIN_VALLEY_DEPTH
        if 0 < _SENTINEL_WIDTH_RATIO * central_width < width < np.inf:
            lump = 1.0
        codes[2 * index + 1] = max(codes[2 * index + 1], encode_share(lump))
    return valley_count >= _MULTIMODAL_VALLEY_COUNT or 3 * sparse_count > bin_count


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


@compile_helper
def measure_drifts(
    tiers: Tiers,
    tier: int,
    levels: TimeLevels,
    sums: np.ndarray,
    totals: np.ndarray,
    squares: np.ndarray,
    probes: np.ndarray,
    codes: np.ndarray,
) -> None:
    """Measure, per window, how each feature's distribution and each weight's mean change within the window."""
    offsets, starts, feature_count = tiers.offsets[tier], tiers.cell_starts[tier, PROBE], len(tiers.features)
    window_count = 1 << offsets.window_level
    bucket_of_fine, first_fine = levels.bucket_of_fine[offsets.bucket_level], levels.first_fine[offsets.window_level]
    for window in range(window_count):
        first, last = bucket_of_fine[first_fine[window]], bucket_of_fine[first_fine[window + 1]]
        counts, window_codes = sums[first:last, 0], codes[2 * window * (feature_count + tiers.weight_count) :]
        row_count = _sum_column(sums, 0, first, last)
        shared_drift = shared_peak = 0.0
        for feature in range(feature_count * (row_count > 0)):
            largest = peak = drift_sum = peak_sum = 0.0
            for cell in range(starts[feature], starts[feature + 1]):
                masses = probes[first:last, cell]
                share = _sum_column(probes, cell, first, last) / row_count
                cell_drift, cell_peak = _measure_drift(masses, counts, share * (1 - share))
                largest, peak = max(largest, cell_drift), max(peak, cell_peak)
                drift_sum, peak_sum = drift_sum + cell_drift, peak_sum + cell_peak
            # Half the sum is the total variation, which bounds the drift of any union of cells.
            drift, peak = max(largest, drift_sum / 2) / row_count, max(peak, peak_sum / 2)
            window_codes[2 * feature + DRIFT_CUMULATIVE] = encode_share(drift)
            window_codes[2 * feature + DRIFT_PEAK] = encode_share(peak)
            # An abrupt change in one feature means other rows, which can differ elsewhere within a probe cell.
            abruptness = min(peak / _ABRUPT_PEAK, 1.0) ** 2
            shared_drift, shared_peak = max(shared_drift, drift * abruptness), max(shared_peak, peak * abruptness)
        for feature in range(feature_count):
            for field, share in ((DRIFT_CUMULATIVE, shared_drift), (DRIFT_PEAK, shared_peak)):
                window_codes[2 * feature + field] = max(window_codes[2 * feature + field], encode_share(share))
        for weight in range(1, tiers.weight_count):
            total = _sum_column(sums, weight, first, last)
            if total > 0:
                variance = max(0.0, squares[weight] / totals[0] - (totals[weight] / totals[0]) ** 2)
                largest, peak = _measure_drift(sums[first:last, weight], counts, variance)
                window_codes[2 * (feature_count + weight) + DRIFT_CUMULATIVE] = encode_share(largest / total)
                window_codes[2 * (feature_count + weight) + DRIFT_PEAK] = encode_share(peak * row_count / total)


@compile_helper
def _measure_burst(correlations: np.ndarray, counts: np.ndarray) -> float:
    """Return the largest sum of deviation times row count over consecutive periods that stand out from the rest."""
    mean, variance, largest = 0.0, np.inf, 0.0
    for _ in range(3):  # Each pass leaves out the periods that the previous one found unusual.
        row_count, total, square_sum, period_count = 1e-9, 0.0, 0.0, 0
        for period, count in enumerate(counts):
            if count > 1 and (correlations[period] - mean) ** 2 * count <= _TRIM_SIGMAS**2 * variance:
                row_count, total = row_count + count, total + correlations[period] * count
                square_sum, period_count = square_sum + correlations[period] ** 2 * count, period_count + 1
        mean = total / row_count
        variance = max((square_sum - mean * total) / max(period_count - 1, 1), 1.0)
    burst = 0.0
    for period, count in enumerate(counts):
        deviation = abs(correlations[period] - mean)
        is_unusual = count > 1 and deviation**2 * count > _BURST_SIGMAS**2 * variance
        burst = burst + deviation * count if is_unusual else 0.0
        largest = max(largest, burst)
    return largest


@compile_helper
def measure_pair_drifts(
    tiers: Tiers,
    tier: int,
    levels: TimeLevels,
    counts: np.ndarray,
    probes: np.ndarray,
    products: np.ndarray,
    moments: np.ndarray,
    codes: np.ndarray,
) -> None:
    """Measure how much the correlation of each pair's probe cells varies within an epoch, beyond sampling noise.

    A pair gets two codes: that variation, and its largest burst as a share of the key's rows. `moments` is scratch
    space [period + 1, feature + 2]: sums of probe cells, row counts and correlations, then standard deviations.
    """
    offsets, starts, feature_count = tiers.offsets[tier], tiers.cell_starts[tier, PROBE], len(tiers.features)
    level, pair_count = get_product_level(offsets), tiers.pair_starts.shape[1] - 1
    period_count, row_count = 1 << level, 0.0
    for period in range(period_count + 1):
        for feature in range(feature_count + 1):
            moments[period, feature] = 0
    deviations = moments[period_count]
    for bucket in range(len(counts)):
        period = levels.bucket_of_fine[level, levels.first_fine[offsets.bucket_level, bucket]]
        moments[period, feature_count] += counts[bucket]
        row_count += counts[bucket]
        for feature in range(feature_count):
            for cell in range(starts[feature + 1] - starts[feature]):
                moments[period, feature] += probes[bucket, starts[feature] + cell] * np.float64(cell)
                deviations[feature] += probes[bucket, starts[feature] + cell] * np.float64(cell * cell)
    for feature in range(feature_count):
        mean = _sum_column(moments, feature, 0, period_count) / row_count
        deviations[feature] = np.sqrt(max(deviations[feature] / row_count - mean * mean, 1e-3))
    pair = 0
    for first in range(feature_count):
        for second in range(first + 1, feature_count):
            chi_square = epoch_rows = epoch_mean = 0.0
            freedom, previous_epoch = 0, -1
            for period in range(period_count):
                count = moments[period, feature_count]
                if count <= 1:
                    continue
                product = products[period * pair_count + pair]
                covariance = product - moments[period, first] * moments[period, second] / count
                correlation = covariance / (count * deviations[first] * deviations[second])
                moments[period, feature_count + 1] = correlation
                epoch = levels.bucket_of_fine[offsets.pair_level, levels.first_fine[level, period]]
                if epoch == previous_epoch:  # Welford's update of the weighted sum of squared deviations.
                    chi_square += (correlation - epoch_mean) ** 2 * count * epoch_rows / (epoch_rows + count)
                    epoch_rows += count
                    epoch_mean += (correlation - epoch_mean) * count / epoch_rows
                    freedom += 1
                else:
                    previous_epoch, epoch_rows, epoch_mean = epoch, count, correlation
            excess = chi_square - freedom - 2 * np.sqrt(2.0 * freedom)
            codes[2 * pair] = encode_share(np.sqrt(max(0.0, excess) / row_count))
            burst = _measure_burst(moments[:period_count, feature_count + 1], moments[:period_count, feature_count])
            codes[2 * pair + 1] = encode_share(_BURST_MARGIN * burst / row_count)
            pair += 1
