"""The conditions of a conjunction in the terms of one window: shares of fine bins, and masks of sampled rows."""

import numpy as np

from draftmark.model.cells.filters import Conditions, compute_range_shares, count_passing_rows, create_conditions
from draftmark.model.cells.row_masks import clear_rows, mark_rows, restrict_mask
from draftmark.model.query.lazy import LazyProperty
from draftmark.model.query.regions import RangeSet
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
        self.own_lag_ranges: dict[str, np.ndarray] = {}
        for name, accepted in values.items():
            column = model.mixture.structure.encoding.column_indices.get(name, -1)
            if isinstance(accepted, np.ndarray):
                self._own_shares[column] = np.zeros(len(model.dictionaries[name]), np.float32)
                self._own_shares[column][accepted] = 1
            elif column >= 0:
                self._own_shares[column] = compute_range_shares(
                    model.number_bins[name], np.array(accepted.ranges, float)
                )
            else:
                self.own_lag_ranges[name] = np.array(accepted.ranges, float)
        # The passing share of each fine bin by column index, and the accepted ranges of the lagged columns.
        self.pass_shares: dict[int, np.ndarray] = (parent.pass_shares if parent else {}) | self._own_shares
        self.lag_ranges: dict[str, np.ndarray] = (parent.lag_ranges if parent else {}) | self.own_lag_ranges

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

    @LazyProperty
    def lag_mask(self) -> np.ndarray:
        """The sampled rows within `lag_ranges`."""
        if self._parent and not self.own_lag_ranges:
            return self._parent.lag_mask
        mask = self._parent.lag_mask.copy() if self._parent else mark_rows(self.model.packed_mixture, _NO_CONDITIONS)
        for name, ranges in self.own_lag_ranges.items():
            clear_rows(self.model.mixture.sample.columns[name], ranges, mask)
        return mask
