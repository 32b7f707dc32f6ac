"""The remainder of a predicate and the value of an expression, as columns that a pass computes when it reads them."""

import numpy as np

from draftmark.concurrency.query_budget import ByteScope
from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.compiled_sources import PASSING_STATE, RemainderFilter
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.grouping import StratumChoice
from draftmark.model.estimation.packed_columns import MIN_ORDINAL, convert_to_ordinals
from draftmark.model.estimation.sampled_rows import Operand, evaluate_sample, list_rows
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.sql.aggregation import And
from draftmark.sql.planning.predicate_algebra import has_expressions

_UNKNOWN, _FAILS = range(PASSING_STATE)
_PROBE_ROW_COUNT = 2000
_PRIOR_ROW_COUNT = 0.5


class ComputedColumns:
    """The buffers are as long as the sample, but only the pages of the rows that are read take memory."""

    def __init__(self, view: SynopsisView, choice: StratumChoice, conditions: Conditions, operand: Operand) -> None:
        self._view, self._index, self._operand = view, choice.synopsis_index, operand
        self._rows = view.synopses[self._index].get_stored_set(choice.columns).rows
        self._states = np.zeros(len(self._rows.ranks), np.uint8)
        self._values = np.zeros(len(self._rows.ranks) * bool(operand), np.int64)
        # An expression may be undefined on the rows that any other condition rejects.
        self._predicate = And(conditions.remainder)
        if operand or has_expressions(self._predicate):
            self._predicate = conditions.predicate
        with ByteScope():
            self._probe_rows(choice, conditions)

    def _probe_rows(self, choice: StratumChoice, conditions: Conditions) -> None:
        """Guess the remainder's pass rate and the value's moments. They are only the priors of the prediction."""
        rows, indices, weights, _ = list_rows(self._view, choice, conditions, _PROBE_ROW_COUNT)
        step = len(indices) // _PROBE_ROW_COUNT + 1
        indices, weights, arguments = indices[::step], weights[::step], (self._view, self._index, rows)
        ((candidates, _),) = evaluate_sample(*arguments, indices, conditions.hull, None)
        indices, weights = indices[candidates], weights[candidates]
        ((matches, values),) = evaluate_sample(*arguments, indices, And(conditions.remainder), self._operand)
        prior = _PRIOR_ROW_COUNT * weights.max(initial=1)
        self.remainder = RemainderFilter(self._states, (weights[matches].sum() + prior) / (weights.sum() + 2 * prior))
        shares, values = weights[matches] / (weights[matches].sum() or 1), np.nan_to_num(values)
        self.moments = float(shares @ values), float(shares @ np.abs(values))

    def fill_buffers(self, indices: np.ndarray) -> None:
        indices = indices[self._states.take(indices) == _UNKNOWN]
        self._states[indices] = _FAILS
        arguments = self._view, self._index, self._rows, indices
        for matches, values in evaluate_sample(*arguments, self._predicate, self._operand):
            self._states[passing := indices.take(matches)] = PASSING_STATE
            if self._operand:
                self._values[passing] = (convert_to_ordinals(values) ^ MIN_ORDINAL) * ~np.isnan(values)

    def bind_value(self, value: ValueColumn) -> ValueColumn:
        return value._replace(address=self._values.ctypes.data, width=8, offset=MIN_ORDINAL, scale=0.0)
