"""The top groups of a table with a primary key. Bounds of all stored versions also bound the surviving ones."""

from collections.abc import Callable

from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.evaluation import Evaluation
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.sql.aggregation import Aggregation, GroupEstimates

# Takes the estimates of some stored groups, and the factor by which their selection has raised the quantile.
CopySubtractor = Callable[[GroupEstimates, float], GroupEstimates]


class SurvivorEvaluation(Evaluation):
    """Evaluates `aggregation` without the replaced rows, from the estimates of `request` for all stored rows."""

    subtracts_copies = True

    def __init__(
        self,
        view: SynopsisView,
        aggregation: Aggregation,
        request: Aggregation,
        quantile: float,
        effort: Effort,
        subtract_copies: CopySubtractor,
    ) -> None:
        super().__init__(view, request, quantile, effort)
        self._stored = Evaluation(view, request, quantile, effort)
        self.aggregation, self._initial_quantile, self._subtract_copies = aggregation, quantile, subtract_copies

    def estimate_groups(self, grouping: Grouping) -> GroupEstimates:
        self._stored.quantile = self.quantile
        return self._subtract_copies(self._stored.estimate_groups(grouping), self.quantile / self._initial_quantile)
