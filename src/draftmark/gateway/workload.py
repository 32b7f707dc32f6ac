"""Reports to the controller which controls the gateway's wide answers lack, and which learned ones are in use."""

import asyncio
from collections import Counter, deque
from collections.abc import Callable, Sequence

from draftmark.catalog.schema import TableSchema
from draftmark.controller.model_messages import REPORT_DEMAND, ControlDemand
from draftmark.coordinator.context import ProcessContext
from draftmark.gateway.query_shapes import list_controls
from draftmark.gateway.served_view import ServedView
from draftmark.model.fitting.learned_controls import Control
from draftmark.sql.aggregation import Aggregation

_REPORT_INTERVAL_S = 1.0
_MAX_ANSWER_COUNT = 32  # In each interval. A busy gateway reports only a sample of its answers.
_MAX_AGGREGATION_COUNT, _MAX_DEMAND_COUNT = 4, 64  # Of one answer, and of one report.

Aggregations = Sequence[tuple[TableSchema, Aggregation]]


class WorkloadReporter:
    def __init__(self, context: ProcessContext, get_view: Callable[[], ServedView]) -> None:
        self._context = context
        self._get_view = get_view
        self._answers: deque[tuple[Aggregations, str, bool]] = deque(maxlen=_MAX_ANSWER_COUNT)

    def record_answer(self, aggregations: Aggregations, owner_id: str, is_wide: bool) -> None:
        self._answers.append((aggregations[:_MAX_AGGREGATION_COUNT], owner_id, is_wide))

    def _take_demands(self) -> list[ControlDemand]:
        view, wide_counts, used = self._get_view(), Counter[tuple[str, Control, str]](), set[tuple[str, Control]]()
        while self._answers:
            aggregations, owner_id, is_wide = self._answers.pop()
            for schema, aggregation in aggregations:
                learned = [each.control for each in view.get_learned_controls(schema)]
                for control in list_controls(schema, aggregation) if is_wide or learned else ():
                    wide_counts[schema.table_id, control, owner_id] += is_wide
                    if control in learned:
                        used.add((schema.table_id, control))
        demands = [ControlDemand(*key, count) for key, count in wide_counts.most_common(_MAX_DEMAND_COUNT) if count]
        return demands + [ControlDemand(*key) for key in used]

    async def run_reports(self) -> None:
        while True:
            await asyncio.sleep(_REPORT_INTERVAL_S)
            if (demands := self._take_demands()) and (controller := self._context.topology.controller):
                self._context.rpc_client.send(controller.address, REPORT_DEMAND, demands)
