"""Coding of a tier: its strata, grids and extremes."""

from typing import NamedTuple

import numpy as np

from draftmark.model.coding.counts import BUCKET_ROWS, FIRST_BIN_ROWS, code_partitions, code_stratum_rows
from draftmark.model.coding.entropy import Coder
from draftmark.model.coding.floats import expand_codes, find_decimal_count, round_to_codes
from draftmark.model.coding.moments import SumModel, code_moments, has_moments_without_rows
from draftmark.model.coding.reference import FRACTION_BITS, KnownStrata, Reference
from draftmark.model.coding.tables import code_concatenated_tables, code_table
from draftmark.model.synopsis.parts import Grid, Moment, Synopsis, Tier

_NOISE_FRACTION_BITS = 5
_MIN_ROUNDED_STRATUM_COUNT = 12  # The extremes of a smaller tier stay exact.
_MIN_SPARSE_MEAN_GAP = 64
_ONE_ENTRY = np.arange(2)  # The offsets of the entries of totals.
_MIN_NOISE, _MAX_NOISE = 1e-200, 1e200


class Precision(NamedTuple):
    """The variance that rounding adds to a sum for each row, over the squared scale of its stratum. 0 is lossless."""

    totals: float = 0.0
    bins: float = 0.0
    lossless_share: float = 0.0  # Of the raw bytes, that may be spent on totals and extremes without rounding.


def has_rounded_extremes(tier: Tier, totals_precision: float) -> bool:
    return tier.extremes is not None and len(tier.extremes) >= _MIN_ROUNDED_STRATUM_COUNT and totals_precision > 0


def _is_sparse(indices: np.ndarray) -> bool:
    return len(indices) > 0 and indices[-1] - indices[0] > _MIN_SPARSE_MEAN_GAP * len(indices)


class TierCoder:
    """Codes the tiers of `synopsis`. When decoding, their arrays are zero before."""

    def __init__(self, coder: Coder, synopsis: Synopsis, reference: Reference, precision: Precision) -> None:
        self._coder, self._synopsis, self._reference, self._precision = coder, synopsis, reference, precision
        indices = {moment: index for index, moment in enumerate(synopsis.moments)}
        self._null_moments = np.array([indices.get(Moment("nulls", name), 0) for name in synopsis.measures], np.int64)
        self._removed_moment = indices.get(Moment("removed"), 0)

    @np.errstate(all="ignore")
    def code_tier(self, columns: tuple[str, ...], tier: Tier, totals_precision: float, seeds: tuple[int, int]) -> None:
        strata, counts = self._reference.get_strata(columns), self._read_counts(tier.totals)
        row_counts = counts.sum(axis=(0, 2))
        indices = self._code_strata(strata, tier.codes, row_counts)
        self._code_row_counts(tier.totals, counts, row_counts, _ONE_ENTRY)
        if tier.totals.values.shape[3] == 1 and self._coder.is_decoding:
            tier.totals.values[..., 0] = counts
        if tier.totals.values.shape[3] == 1 and tier.bins is None and tier.extremes is None:
            return
        model = self._reference.create_sum_model(strata, indices, self._synopsis.measures)
        if tier.totals.values.shape[3] > 1:
            self._code_moments(tier.totals, counts, 1, model, totals_precision, seeds[0])
        if tier.bins is not None:
            counts = self._read_counts(tier.bins)
            offsets = self._synopsis.structure.compute_entry_offsets(tier.bin_level)
            self._code_row_counts(tier.bins, counts, row_counts, offsets)
            self._code_moments(tier.bins, counts, int(offsets[1]), model, self._precision.bins, seeds[1])
        if tier.extremes is not None:
            self._code_extremes(tier.extremes, row_counts, model, totals_precision > 0)

    def _read_counts(self, grid: Grid) -> np.ndarray:
        if self._coder.is_decoding:
            return np.zeros(grid.values.shape[:3], np.int64)
        rows = grid.values[..., 0].copy()
        if not np.array_equal(counts := rows.astype(np.int64), rows):
            raise ValueError("a count of a grid is not an integer")
        return counts

    def _code_strata(self, strata: KnownStrata, codes: np.ndarray, row_counts: np.ndarray) -> np.ndarray:
        """Code `codes` and `row_counts`, and return the strata's indices in `strata`. Known strata come first."""
        coder, unknown_index = self._coder, len(strata.row_counts)
        indices = (
            np.full(len(row_counts), unknown_index) if coder.is_decoding else strata.stratum_index.find_strata(codes)
        )
        order = np.argsort(indices, kind="stable")
        displacements = order - np.arange(len(order))
        if coder.code_parameter(displacements.any()):
            code_table(coder, [displacements])
            order = displacements + np.arange(len(order))
        known_count = int(np.count_nonzero(indices < unknown_index))
        is_sparse = not coder.is_decoding and _is_sparse(indices[order[:known_count]])
        signed_count = coder.code_parameter(-known_count if is_sparse else known_count)
        known, new = order[: abs(signed_count)], order[abs(signed_count) :]
        if signed_count:
            code_known_strata = self._code_sparse_strata if signed_count < 0 else self._code_dense_strata
            indices[known], row_counts[known] = code_known_strata(strata, indices[known], row_counts[known])
            if coder.is_decoding:
                codes[:, known] = strata.codes.take(indices[known], axis=1)
        if len(new):
            table = np.vstack([codes[:, new], row_counts[new]])
            code_table(coder, list(table))
            if coder.is_decoding:
                codes[:, new], row_counts[new] = table[:-1], table[-1]
        return indices

    def _code_dense_strata(
        self, strata: KnownStrata, indices: np.ndarray, row_counts: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """Each known stratum in the range of the ascending `indices` has one number, which is 0 if it is absent."""
        coder = self._coder
        first, last = coder.code_parameter(indices[0]), coder.code_parameter(indices[-1])
        rates, numbers = strata.row_counts[first : last + 1], np.zeros(last + 1 - first, np.int64)
        if not coder.is_decoding:
            numbers[indices - first] = row_counts + (row_counts >= 0)
        factor = coder.code_parameter(row_counts.sum()) / rates.sum()
        code_stratum_rows(coder.reserve_stream(len(rates)), numbers, rates, factor)
        if not coder.is_decoding:
            return indices, row_counts
        present = np.flatnonzero(numbers != 0)
        return first + present, numbers[present] - (numbers[present] > 0)

    def _code_sparse_strata(
        self, strata: KnownStrata, indices: np.ndarray, row_counts: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """Code the gaps between the ascending `indices`, so that the time does not grow with the absent strata."""
        gaps = np.diff(indices, prepend=0)
        code_table(self._coder, [gaps, row_counts])
        return gaps.cumsum(), row_counts

    def _code_row_counts(self, grid: Grid, counts: np.ndarray, row_counts: np.ndarray, offsets: np.ndarray) -> None:
        """Code the buckets of `grid`, and `counts`, whose ranges of `offsets` should each add to `row_counts`."""
        coder = self._coder
        if counts.shape[::2] == (1, 1) and offsets is _ONE_ENTRY:
            counts[0, :, 0] = row_counts
            return code_table(coder, [grid.starts, grid.ends])
        column_totals = np.add.reduceat(counts, offsets[:-1], axis=2) if counts.shape[2] > 1 else counts
        totals = column_totals[..., 0]
        bucket_totals = totals.sum(axis=1)
        code_table(coder, [grid.starts, grid.ends, bucket_totals])
        is_partition = coder.is_decoding or (
            counts.min(initial=0) >= 0
            and (column_totals == totals[..., None]).all()
            and np.array_equal(totals.sum(axis=0), row_counts)
        )
        if not coder.code_parameter(is_partition):
            return code_table(coder, [counts.reshape(-1)])
        totals = totals.T[None].copy()
        self._code_partitions(BUCKET_ROWS, totals, row_counts[None], np.array([0, len(counts)]), bucket_totals)
        entry_totals = counts.sum(axis=(0, 1))
        code_table(coder, [entry_totals] if counts.shape[2] > 1 else [])
        self._code_partitions(FIRST_BIN_ROWS, counts, totals[0].T.copy(), offsets, entry_totals)

    def _code_partitions(
        self, kind: int, counts: np.ndarray, totals: np.ndarray, offsets: np.ndarray, entry_totals: np.ndarray
    ) -> None:
        if counts.shape[2] == 1:
            counts[..., 0] = totals
            return
        order = np.lexsort([-entry_totals, np.arange(len(offsets) - 1).repeat(np.diff(offsets))])
        stream, shares = self._coder.reserve_stream(counts.size), entry_totals / totals.sum()
        code_partitions(stream, kind, counts, totals, offsets, order, shares)

    def _code_moments(
        self, grid: Grid, counts: np.ndarray, first_column_size: int, model: SumModel, precision: float, seed: int
    ) -> None:
        coder, values = self._coder, np.require(grid.values, np.float64, ["C", "W"])
        entries = values.reshape(-1, values.shape[3])
        noise = precision * model.scales**2
        noise[~((noise > _MIN_NOISE) & (noise < _MAX_NOISE))] = 0
        self._code_noise(grid, noise, model)
        decimal_counts = np.zeros(noise.shape[1], np.int64)
        if not noise.all():
            used = np.flatnonzero(counts != 0)
            for measure, sums in enumerate(entries[used[:: 1 + len(used) // 256], 1 : 1 + noise.shape[1]].T):
                decimal_counts[measure] = coder.code_parameter(max(find_decimal_count(sums.copy()), 0))
        skips_empty_entries = bool(coder.code_parameter(coder.is_decoding or not has_moments_without_rows(entries)))
        entry_count = np.count_nonzero(counts) if skips_empty_entries else counts.size
        stream = coder.reserve_stream(3 * int(entry_count) * values.shape[3])
        layout = skips_empty_entries, first_column_size, self._null_moments, self._removed_moment
        code_moments(stream, values, counts, *layout, model, noise, decimal_counts, seed)

    def _code_noise(self, grid: Grid, added_noise: np.ndarray, model: SumModel) -> None:
        """Code the noise that `grid` has already, rounded up. The decoded grid gets `added_noise` too."""
        codes = np.zeros(added_noise.T.shape, np.int64)
        if self._coder.code_parameter(grid.noise is not None and grid.noise.any()):
            codes[:] = round_to_codes(grid.noise.T, _NOISE_FRACTION_BITS, 1)  # type: ignore[union-attr]
            for known, column in zip(round_to_codes(model.scales.T**2, _NOISE_FRACTION_BITS), codes, strict=True):
                code_table(self._coder, [known, column], 1)
        if self._coder.is_decoding and grid.noise is not None:
            grid.noise[:] = expand_codes(codes.T, _NOISE_FRACTION_BITS) + added_noise

    def _code_extremes(self, extremes: np.ndarray, row_counts: np.ndarray, model: SumModel, is_rounded: bool) -> None:
        if len(extremes) < _MIN_ROUNDED_STRATUM_COUNT:
            return code_concatenated_tables(
                self._coder, [list(side.T) for side in extremes.transpose(2, 0, 1)] if extremes.size else []
            )
        size_classes = np.frexp(row_counts)[1]
        for (lows, highs), means in zip(extremes.transpose(1, 2, 0), model.means.T, strict=True):
            has_values = (lows != np.inf) | (highs != -np.inf)
            limits = [np.where(has_values, lows, 0), np.where(has_values, highs, 0)]
            if is_rounded:
                limits = [round_to_codes(limits[0], FRACTION_BITS, -1), round_to_codes(limits[1], FRACTION_BITS, 1)]
            known = [size_classes, round_to_codes(means, FRACTION_BITS)]
            code_table(self._coder, [*known, has_values, *limits], 2, {3: 2, 4: 2})
            if self._coder.is_decoding:
                limits = [expand_codes(each, FRACTION_BITS) for each in limits] if is_rounded else limits
                lows[:], highs[:] = np.where(has_values, limits, [[np.inf], [-np.inf]])
