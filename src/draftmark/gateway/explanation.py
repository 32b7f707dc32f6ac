"""The lines of EXPLAIN about one estimated aggregation: what it reads, and what would narrow it."""

import re
from collections.abc import Iterator

import numpy as np

from draftmark.catalog.schema import LEARNED_NAME_PREFIX, TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.gateway.query_shapes import list_candidate_measures, list_controls, substitute_measures
from draftmark.gateway.served_view import ServedView
from draftmark.model.fitting.learned_controls import LearnedSet
from draftmark.scan.predicates import collect_columns, list_conjuncts
from draftmark.sql.aggregation import Aggregation, ColumnKey, GroupEstimates, RangeCondition, TextCondition
from draftmark.sql.execution.model_aggregations import replace_derived_measures
from draftmark.sql.execution.precision import convert_to_floats

_LEARNED_NAME = re.compile(re.escape(LEARNED_NAME_PREFIX) + r"\w+")


def explain_estimates(
    view: ServedView, schema: TableSchema, aggregation: Aggregation, confidence: float, max_error: float, owner_id: str
) -> list[str]:
    model_set, aggregation = view.get_model_set(schema, aggregation.predicate), replace_derived_measures(aggregation)
    substituted = substitute_measures(schema, aggregation, model_set, view.list_learned_measures(schema, owner_id))
    lines = [
        _LEARNED_NAME.sub("learned measure", each) for each in model_set.explain_aggregation(substituted, confidence)
    ]
    if substituted.predicate != aggregation.predicate:
        lines.append("A learned measure decides a part of the filter")
    learned = [each.control for each in view.get_learned_controls(schema)]
    fitted_sets = {tuple(sorted(columns)) for model in model_set.models for columns in model.stratum_sets}
    for control in list_controls(schema, aggregation):
        if isinstance(control, LearnedSet) and control in learned and control.columns in fitted_sets:
            lines.append(
                f"Learned set: {' and '.join(schema.get_column(each).public_name for each in control.columns)}"
            )
    if _has_wide_cell(model_set.estimate_groups(substituted, confidence), max_error):
        lines += [f"To narrow the intervals, {each}" for each in _list_advice(view, schema, substituted)]
    return lines


def _has_wide_cell(groups: GroupEstimates, max_error: float) -> bool:
    for interval in groups.measures:
        estimates, low, high = map(convert_to_floats, (interval.estimate, interval.low, interval.high))
        if (np.maximum(high - estimates, estimates - low) > max_error * np.abs(estimates)).any():
            return True
    return False


def _list_group_candidates(schema: TableSchema, aggregation: Aggregation) -> list[str]:
    """Return the columns whose values the query groups by or selects, and that lack the strata for it."""
    names = {key.column for key in aggregation.group_keys if type(key) is ColumnKey}
    for conjunct in list_conjuncts(aggregation.predicate):
        is_value_list = isinstance(conjunct, RangeCondition) and all(
            type(low) is int and high == low + 1 for low, high in conjunct.ranges
        )
        if is_value_list or isinstance(conjunct, TextCondition):
            names |= collect_columns(conjunct)
    # Each text has its own strata, so as a group column it gains only the pairs.
    types = (StorageType.BIGINT, StorageType.TEXT) if len(names) > 1 else (StorageType.BIGINT,)
    columns = [schema.get_column(name) for name in sorted(names.difference(schema.group_columns))]
    return [each.public_name for each in columns if each.storage_type in types]


def _list_advice(view: ServedView, schema: TableSchema, aggregation: Aggregation) -> Iterator[str]:
    if list_candidate_measures(schema, aggregation):
        yield "add a generated column for each expression and filtered aggregate"
    if names := _list_group_candidates(schema, aggregation):
        yield f"add {', '.join(names)} to group_columns"
    if not view.is_settled(schema):
        yield "run OPTIMIZE TABLE"
    if view.is_limited_by_budget(schema):
        yield "raise the cluster setting model_budget_bytes"
    yield "use mode auto with a longer timeout_ms, or mode exact"
