"""Divides the gateways' model budget among the windows of all tables. The largest windows are limited first."""

import math
from collections.abc import Iterable, Mapping

from draftmark.controller.model_messages import ExtensionBase
from draftmark.controller.training_policy import JobKind, TrainingJob
from draftmark.controller.view import Manifest, ModelKind, ModelRecord, RowRange
from draftmark.model.training.sizing import compute_budget_bytes
from draftmark.schema import TableSchema

# Shares of the budget. What windows leave is for deltas, and for windows that gateways prefetch.
_TARGET_SHARE = 0.6
_RETRAINING_SHARE = 0.75
_MAX_WINDOW_SHARE = 0.25
_OVERSIZE_RATIO = 1.2  # Less than _RETRAINING_SHARE / _TARGET_SHARE, so that an excess implies an oversized window.
_MAX_EXTENDED_RATIO = 1.6  # Of a window's bytes to its origin's. Gateways fetch the whole file after each extension.
# On many hosts, a job's time and memory follow its window's bytes. Unlimited, each late job would be slower.
MAX_FIRST_LEVEL_BYTES, MAX_EXTENDED_FIRST_LEVEL_BYTES = 50_000_000, 150_000_000
_MIN_LIMITED_HOST_COUNT = 4


def compute_extended_bytes(schema: TableSchema, origin_row_count: int, row_count: int) -> int:
    origin_bytes = compute_budget_bytes(schema, origin_row_count, is_settled=False)
    return min(int(_MAX_EXTENDED_RATIO * origin_bytes), compute_budget_bytes(schema, row_count, is_settled=False))


def _compute_default_bytes(schema: TableSchema, rows: RowRange, kind: ModelKind) -> int:
    return compute_budget_bytes(schema, rows.row_count, kind is ModelKind.SETTLED)


def _estimate_demand_bytes(schema: TableSchema, model: ModelRecord) -> int:
    """Return the size that the window would have without the budget."""
    default_bytes = _compute_default_bytes(schema, model.rows, model.kind)
    is_limited = model.max_bytes is not None and model.max_bytes < default_bytes
    return default_bytes if is_limited or model.file is None else model.file.size_bytes


class ModelBudget:
    def __init__(
        self, budget_bytes: int, schemas: Mapping[str, TableSchema], manifest: Manifest, host_count: int = 1
    ) -> None:
        self._has_many_hosts = host_count >= _MIN_LIMITED_HOST_COUNT
        self._budget_bytes = budget_bytes
        self._windows = [
            (schemas[table_id], model)
            for table_id, table in manifest.tables.items()
            for model in table.models
            if table_id in schemas and model.kind is not ModelKind.DELTA
        ]

    def compute_max_bytes(self, schema: TableSchema, rows: RowRange, kind: ModelKind) -> int:
        """Return the byte limit of a new window of `rows`."""
        default_bytes = _compute_default_bytes(schema, rows, kind)
        other_demands = (
            _estimate_demand_bytes(owner, model)
            for owner, model in self._windows
            if owner.table_id != schema.table_id or not rows.contains_range(model.rows)
        )
        return min(default_bytes, self._compute_limit([default_bytes, *other_demands]))

    def compute_job_bytes(self, schema: TableSchema, job: TrainingJob) -> int:
        """Return the byte limit of the window that `job` builds if it extends none."""
        max_bytes = self.compute_max_bytes(schema, job.rows, job.output_kind)
        return min(max_bytes, MAX_FIRST_LEVEL_BYTES) if self._has_fixed_limit(job) else max_bytes

    def describe_base(self, schema: TableSchema, job: TrainingJob) -> ExtensionBase | None:
        if not (job.base and job.base.file and job.base.origin):
            return None
        origin_row_count = job.base.origin.row_count
        max_bytes = min(
            self.compute_max_bytes(schema, job.reserved_rows, job.output_kind),
            compute_extended_bytes(schema, origin_row_count, job.reserved_rows.row_count),
        )
        if self._has_fixed_limit(job):
            max_bytes = min(max_bytes, MAX_EXTENDED_FIRST_LEVEL_BYTES)
        return ExtensionBase(job.base.rows, job.base.file.digest, origin_row_count, max_bytes)

    def compute_oversize_bytes(self) -> float:
        """Return the size above which a window must be retrained, which is infinite while the windows fit."""
        used_bytes = sum(model.file.size_bytes for _, model in self._windows if model.file)
        if used_bytes <= _RETRAINING_SHARE * self._budget_bytes:
            return math.inf
        return _OVERSIZE_RATIO * self._compute_limit(_estimate_demand_bytes(*window) for window in self._windows)

    def _has_fixed_limit(self, job: TrainingJob) -> bool:
        return self._has_many_hosts and job.kind is JobKind.FIRST_LEVEL

    def _compute_limit(self, demands: Iterable[int]) -> int:
        """Return the largest limit under which `demands` sum to at most the target."""
        pending, available_bytes = sorted(demands, reverse=True), _TARGET_SHARE * self._budget_bytes
        while len(pending) > 1 and pending[-1] * len(pending) <= available_bytes:
            available_bytes -= pending.pop()
        return max(1, int(min(available_bytes / len(pending), _MAX_WINDOW_SHARE * self._budget_bytes)))
