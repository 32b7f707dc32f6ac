"""Query classes, their measured coverage, and the sequential tests that start and end the widening of one."""

import math
from dataclasses import dataclass

from draftmark.catalog.schema import TableSchema
from draftmark.scan.predicates import collect_columns
from draftmark.sql.aggregation import Aggregation, ColumnKey

WIDENING_FACTOR = 1.5
MAX_WIDENING = 64.0

_BET_SIZE = 4.0
_LOG_THRESHOLD = math.log(10_000)
_LOG_RECOVERY_THRESHOLD = math.log(20)  # At a confidence of 0.95, it takes 62 audits without a miss.


def classify_query(schema: TableSchema, aggregation: Aggregation) -> str:
    """Return a name such as "by_lane/1_filters". Time ranges do not count as filters."""
    columns = collect_columns(aggregation.predicate)
    for measure in aggregation.measures:
        columns = columns | collect_columns(measure.filter)
    keys = aggregation.group_keys
    if not keys:
        grouping = "total"
    elif len(keys) > 1:
        grouping = "by_several"
    elif keys[0].column == schema.time_column:
        grouping = "by_time"
    elif isinstance(keys[0], ColumnKey) and keys[0].column in schema.group_columns:
        grouping = f"by_{keys[0].column}"
    else:
        grouping = "by_other"
    prefix = "" if columns.isdisjoint(schema.group_columns) else "drill_down_"
    filter_count = len(columns - {schema.time_column, *schema.group_columns})
    return f"{prefix}{grouping}/{min(filter_count, 3)}_filters"


@dataclass
class ClassCoverage:
    """The audits of one class, and a CUSUM test of the hypothesis that it covers at the stated rate.

    The cells of one answer share their model error, so an audit is a single observation: its share of missed cells,
    m in [0, 1]. If the class is honest, the mean of m is at most a = 1 - confidence, and the product of the terms
    1 + _BET_SIZE * (m - a) is a nonnegative supermartingale, whatever the correlation between cells. An honest class
    therefore averages at least exp(_LOG_THRESHOLD) audits between false alarms.
    """

    audit_count: int = 0
    cell_count: int = 0
    covered_cell_count: int = 0
    log_evidence: float = 0.0
    log_recovery_evidence: float = 0.0

    def record_audit(self, cell_count: int, covered_cell_count: int) -> None:
        self.audit_count += 1
        self.cell_count += cell_count
        self.covered_cell_count += covered_cell_count

    def detect_undercoverage(self, miss_share: float, confidence: float) -> bool:
        """Add one observation to the test. Return True, and restart the test, if it rejects the hypothesis."""
        self.log_evidence = max(0.0, self.log_evidence + math.log1p(_BET_SIZE * (miss_share - (1 - confidence))))
        if self.log_evidence < _LOG_THRESHOLD:
            return False
        self.restart_tests()
        return True

    def detect_recovery(self, miss_share: float, confidence: float) -> bool:
        """The opposite test, for a widened class. `miss_share` is of the cells that only the widening covers."""
        self.log_recovery_evidence = max(0.0, self.log_recovery_evidence + math.log1p(1 - confidence - miss_share))
        if self.log_recovery_evidence < _LOG_RECOVERY_THRESHOLD:
            return False
        self.restart_tests()
        return True

    def restart_tests(self) -> None:
        self.log_evidence = self.log_recovery_evidence = 0.0
