"""The conditions of a conjunction in the terms of one window: shares of fine bins, and masks of sampled rows."""

import numpy as np

from draftmark.model.cells.filters import Conditions, compute_range_shares, count_passing_rows, create_conditions
from draftmark.model.cells.row_masks import CUT, PASSING, mark_rows, restrict_mask
from draftmark.model.cells.time_groups import TimeSegments
from draftmark.model.format.bins import RANGE_CUT_COUNT
from draftmark.model.integer_values import convert_to_floats
from draftmark.model.query.incident_errors import average_shares
from draftmark.model.query.lazy import LazyProperty
from draftmark.model.query.regions import RangeSet
from draftmark.model.query.single_numbers import add_repeated_doubles, find_single_values, measure_value_drift
from draftmark.model.simd.bits import WORD_BITS
from draftmark.model.window_model import WindowModel

_NO_CONDITIONS = create_conditions({})
_ALL_ROWS = np.array([[0, 2**62]])


class WindowFilters:
    """`values` has the accepted codes or ranges by column. They imply and replace those of `parent` on that column."""

    def __init__(
        self, model: WindowModel, values: dict[str, np.ndarray | RangeSet], parent: "WindowFilters | None" = None
    ) -> None:
        self.model, self._parent = model, parent
        self._own_shares: dict[int, np.ndarray] = {}
        self._ranges: dict[str, np.ndarray] = dict(parent._ranges) if parent else {}
        # The results of `add_repeated_doubles`, by column index.
        self.repeated_double_bins: dict[int, list[int]] = dict(parent.repeated_double_bins) if parent else {}
        encoding = model.mixture.structure.encoding
        for name, accepted in values.items():
            column = encoding.column_indices[name]
            if isinstance(accepted, np.ndarray):
                self._own_shares[column] = np.zeros(len(model.dictionaries[name]), np.float32)
                self._own_shares[column][accepted] = 1
            else:
                ranges = self._ranges[name] = np.array(accepted.ranges, float)
                bins, unit = model.mixture.fine_bins[column], encoding.measure_units.get(name, 0.0)
                self._own_shares[column] = compute_range_shares(bins, ranges, unit)
                if indices := add_repeated_doubles(ranges, bins, self._own_shares[column]):
                    self.repeated_double_bins[column] = indices
        # The passing share of each fine bin, by column index.
        self.pass_shares: dict[int, np.ndarray] = (parent.pass_shares if parent else {}) | self._own_shares

    @LazyProperty
    def conditions(self) -> Conditions:
        return create_conditions(self.pass_shares) if self.pass_shares else _NO_CONDITIONS

    @LazyProperty
    def pass_counts(self) -> dict[int, float]:
        """The window's rows that pass each of `pass_shares`."""
        counts = {
            column: count_passing_rows(self.model.packed_mixture, column, shares)
            for column, shares in self._own_shares.items()
        }
        return (self._parent.pass_counts if self._parent else {}) | counts

    @LazyProperty
    def mask(self) -> np.ndarray:
        """The sampled rows that may pass `conditions`."""
        if self._parent is None:
            return mark_rows(self.model.packed_mixture, self.conditions)
        return self.mark_rows(_ALL_ROWS)

    def mark_rows(self, bounds: np.ndarray) -> np.ndarray:
        """Return a mask that equals `mask` within bounds[segment, (first row, last row + 1)]."""
        if self._parent is None:
            return self.mask
        if not self._own_shares:
            return self._parent.mask
        return restrict_mask(self.model.packed_mixture, self._parent.mask, create_conditions(self._own_shares), bounds)

    def list_scattered_columns(self) -> list[str]:
        """Return the columns whose ranges cut many fine bins, with more rows than the sample's error would have."""
        mixture, names = self.model.mixture, []
        for name in (name for name, ranges in self._ranges.items() if len(ranges) > 1):
            column = mixture.structure.encoding.column_indices[name]
            shares = self.pass_shares[column]
            counts = mixture.fine_bins[column].counts[(shares > 0) & (shares < 1)]
            sampling_error = 2 * np.sqrt(self.pass_counts[column] / mixture.sample.rate)
            if len(counts) > RANGE_CUT_COUNT and counts.sum() > sampling_error:
                names.append(name)
        return names

    def measure_value_drifts(self, level: int, segments: TimeSegments) -> np.ndarray:
        """Return [time group]: the deviation of the passing rows, if single numbers drift in the bins of `level`."""
        mixture, variances = self.model.mixture, np.zeros(segments.group_count)
        for name, ranges in self._ranges.items():
            column = mixture.structure.encoding.column_indices[name]
            if len(find_single_values(ranges, mixture.fine_bins[column])):
                bins = mixture.structure.encoding.columns[column].levels.map_fine_bins(level)
                shares = self.pass_shares[column]
                bin_shares = average_shares(bins, mixture.fine_bins[column].counts, shares).take(bins)
                deviations = measure_value_drift(self.model.full_sample, name, ranges, shares, bin_shares, segments)
                rates = [count / self.model.row_count for other, count in self.pass_counts.items() if other != column]
                variances += (np.prod(rates) * deviations) ** 2
        return np.sqrt(variances)

    def resolve_rows(self, bounds: np.ndarray) -> tuple[np.ndarray, Conditions]:
        """As `mark_rows`, without the rows whose exact values fail. Also return the other columns' conditions."""
        mask, sample = self.mark_rows(bounds), self.model.mixture.sample
        if not (names := [name for name in self._ranges if name in sample.exact_values]):
            return mask, self.conditions
        mask, remaining_shares = mask.copy(), dict(self.pass_shares)
        words = (cut_bits := mask[:, PASSING] & mask[:, CUT]).nonzero()[0]
        flags = np.unpackbits(cut_bits.take(words).view(np.uint8), bitorder="little").view(np.bool_)
        indices = flags.nonzero()[0]
        rows, flags[:] = words.take(indices // WORD_BITS) * WORD_BITS + indices % WORD_BITS, False
        for name in names:
            shares = remaining_shares.pop(self.model.mixture.structure.encoding.column_indices[name])
            values = convert_to_floats(sample.read_exact_values(name, rows))
            is_outside = self._ranges[name].ravel().searchsorted(values, "right") % 2 == 0
            flags[indices] |= is_outside & (shares.take(sample.columns[name].take(rows)) < 1)
        mask[words, PASSING] &= ~np.packbits(flags, bitorder="little").view(np.uint64)
        return mask, create_conditions(remaining_shares)
