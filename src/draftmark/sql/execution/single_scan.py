"""The commonest plan: one aggregation that needs no other result, and whose intervals need no proof."""

from functools import partial
from typing import NamedTuple

from draftmark.sql.aggregation import Aggregation, GroupEstimates
from draftmark.sql.execution.group_frames import build_group_frame
from draftmark.sql.execution.projection import GroupSelector
from draftmark.sql.execution.results import SelectResult, build_table, convert_outputs
from draftmark.sql.planning.plan import AggregateScan, SelectPlan
from draftmark.sql.planning.predicate_algebra import NO_ROWS


class SingleScan(NamedTuple):
    """The caller passes `aggregation` and `selector` to a source, so it needs no executor around that call."""

    plan: SelectPlan
    aggregation: Aggregation
    selector: GroupSelector

    def build_result(self, estimates: GroupEstimates, max_absolute_error: float) -> SelectResult:
        projection = self.selector.project_groups(estimates)
        selection_error = max(projection.compute_selection_error(), float(estimates.selection_error))
        frame = projection.frame
        table = build_table(self.plan, convert_outputs(self.plan, frame), frame.has_rows, frame.row_count)
        max_error = max(selection_error, projection.compute_max_error(max_absolute_error))
        return SelectResult(table, max_error, selection_error, None, {})


def find_single_scan(plan: SelectPlan) -> SingleScan | None:
    stage, scan = plan.stage, plan.stage.source
    if type(scan) is not AggregateScan or scan.has_prerequisites or len(scan.static_aggregations) > 1:
        return None
    ((cases, aggregation),) = scan.static_aggregations
    if stage.subqueries or stage.can_lose_width or stage.assigns_group_ids or stage.limit == 0:
        return None
    if aggregation.predicate == NO_ROWS or scan.rows.table_name is not None:
        return None
    selector = GroupSelector(stage, partial(build_group_frame, scan, cases, aggregation), False)
    return SingleScan(plan, aggregation.mark_existence_tests() if cases else aggregation, selector)
