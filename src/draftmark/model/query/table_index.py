"""What a list of models knows about a table's columns, and the translation of predicates into its terms."""

import math
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.base_model import Model
from draftmark.model.columns import merge_summaries
from draftmark.model.dictionaries import CodeMap, share_dictionary
from draftmark.model.integer_values import MAX_EXACT_INTEGER, ROUNDING_STEP, is_rounding_safe, merge_extents
from draftmark.model.point_model import PointModel
from draftmark.model.query.delta_runs import DeltaRun
from draftmark.model.query.regions import Box, split_predicate
from draftmark.model.window_model import WindowModel
from draftmark.scan.predicates import match_values
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import And, Measure, Or, Predicate, RangeCondition, TextCondition
from draftmark.storage_types import StorageType

_OVERFLOW_MARGIN = 1024.0  # Bounds and sampled sums can be many times the true total.
_PREPARED_PROPERTIES = ("key_tables", "value_ranges", "number_bins", "packed_mixture", "thinned_models")

_Model = TypeVar("_Model", bound=WindowModel | DeltaRun, covariant=True)


@dataclass(frozen=True, slots=True, eq=False)
class IndexedModel(Generic[_Model]):
    model: _Model
    code_maps: dict[str, CodeMap]  # Of the categories that the model has.


def build_exact_error(cause: str) -> DraftmarkError:
    return DraftmarkError(ErrorCode.NEEDS_EXACT, f"{cause}; use mode 'exact'")


def _iterate_conditions(predicate: Predicate) -> Iterator[RangeCondition | TextCondition]:
    if isinstance(predicate, RangeCondition | TextCondition):
        yield predicate
    elif isinstance(predicate, And | Or):
        for operand in predicate.operands:
            yield from _iterate_conditions(operand)


def _keep_column(predicate: Predicate, name: str | None) -> Predicate:
    """Return `predicate` with the conditions on all other columns taken as true."""
    if isinstance(predicate, And | Or):
        return type(predicate)(tuple(_keep_column(operand, name) for operand in predicate.operands))
    return predicate if isinstance(predicate, RangeCondition) and predicate.column == name else And()


def _is_listed(condition: RangeCondition | TextCondition, model: Model) -> bool:
    """Return whether `condition` has one result for all the values that the model's dictionary omits."""
    assert isinstance(condition, TextCondition)
    operands = pa.array(condition.operands, pa.string())
    return condition.operator == "in" and not pc.is_in(operands, model.dictionaries[condition.column]).false_count


def _build_runs(models: Sequence[Model], code_maps: dict[Model, dict[str, CodeMap]]) -> list[IndexedModel[DeltaRun]]:
    """Ticks with identical rows share a file, so a model can occur in `models` several times."""
    model_lists: dict[tuple, list[PointModel]] = {}
    for model in models:
        if isinstance(model, PointModel):
            key = model.is_exact, len(model.summaries), model.schema.group_columns, model.truncated_columns
            model_lists.setdefault(key, []).append(model)
    runs = [DeltaRun(models, [code_maps[model] for model in models]) for models in model_lists.values()]
    return [IndexedModel(run, run.code_maps) for run in runs]


class TableIndex:
    """Building one prepares the models that no earlier index had, so that no query has to."""

    def __init__(self, schema: TableSchema, models: Sequence[Model]) -> None:
        self.schema = schema
        self.row_count = sum(model.row_count for model in models)
        summaries = merge_summaries(schema, [(model.summaries, model.row_count) for model in models])
        self.summaries = {summary.name: summary for summary in summaries}
        self.column_indices = {name: index for index, name in enumerate(self.summaries)}
        self.dictionaries: dict[str, pa.Array] = {}  # The values of each category, by shared code.
        code_maps: dict[Model, dict[str, CodeMap]] = {model: {} for model in models}
        for summary in summaries:
            if summary.type is StorageType.TEXT or summary.name in schema.group_columns:
                self._share_dictionary(summary.name, summary.type, code_maps)
        self.windows = [IndexedModel(each, code_maps[each]) for each in models if isinstance(each, WindowModel)]
        self.windows.sort(key=lambda window: -window.model.row_count)
        self.delta_runs = _build_runs(models, code_maps)
        self.all_models: list[IndexedModel] = [*self.windows, *self.delta_runs]  # Also in a copy with fewer windows.
        self.categories: dict[str, Any] = {}  # The cache of `get_category`.
        self._truncating_models: dict[str, list[Model]] = {}  # By text column.
        for model in models:
            model.code_maps = code_maps[model]
            for name in model.truncated_columns:
                self._truncating_models.setdefault(name, []).append(model)
            for name in _PREPARED_PROPERTIES:
                getattr(model, name, None)

    def _share_dictionary(
        self, name: str, storage_type: StorageType, code_maps: dict[Model, dict[str, CodeMap]]
    ) -> None:
        models = [model for model in code_maps if name in model.dictionaries]
        dictionary = share_dictionary(
            pa.string() if storage_type is StorageType.TEXT else pa.int64(),
            [model.dictionaries[name] for model in models],
            [model.code_maps.get(name) for model in models],
        )
        self.dictionaries[name] = dictionary.values
        for model, code_map in zip(models, dictionary.code_maps, strict=True):
            code_maps[model][name] = code_map

    def check_overflow(self, measure: Measure) -> None:
        if measure.column and measure.function in ("sum", "avg", "stddev"):
            summary = self.summaries[measure.column]
            magnitude = max(summary.maximum, -summary.minimum, 0.0)
            magnitude *= magnitude if measure.function == "stddev" else 1
            if math.isinf(magnitude * _OVERFLOW_MARGIN * self.row_count):
                raise build_exact_error(f'the totals of column "{measure.column}" can overflow in models')

    def check_listed_texts(self, predicate: Predicate, grouped_columns: Collection[str]) -> None:
        """Refuse to tell apart the text values that a model in the predicate's time range does not list."""
        for name, models in self._truncating_models.items():
            conditions = [each for each in _iterate_conditions(predicate) if each.column == name]
            if name not in grouped_columns:
                models = [model for model in models if not all(_is_listed(each, model) for each in conditions)]
                if models and self._can_estimate_from_points(conditions):
                    models = [model for model in models if not model.summaries[self.column_indices[name]].text_counts]
            if models and self._has_time_overlap(predicate, models):
                raise build_exact_error(
                    f'text column "{name}" has too many distinct values in or near the queried time range and is not '
                    "a group column, so models list only its frequent values"
                )

    def _can_estimate_from_points(self, conditions: Sequence[RangeCondition | TextCondition]) -> bool:
        """A delta with `text_counts` lists its points' values, but no box may be dropped for lack of a listed value."""
        mask = match_values(conditions[0], self.dictionaries[conditions[0].column])
        return len(conditions) == 1 and 0 < int(mask.sum()) < len(mask)

    def _has_time_overlap(self, predicate: Predicate, models: Sequence[Model]) -> bool:
        if (name := self.schema.time_column) is None:
            return True
        column = self.column_indices[name]
        extents = merge_extents(extent for model in models for extent in model.summaries[column].extents)
        ranges = tuple((first & -ROUNDING_STEP, (last | ROUNDING_STEP - 1) + 1) for first, last in extents)
        return bool(self.split_predicate(And((_keep_column(predicate, name), RangeCondition(name, ranges)))))

    def check_precision(self, name: str) -> None:
        if self.summaries[name].is_rounded:
            raise build_exact_error(f'models do not tell apart the values of column "{name}" beyond 2^53')

    def check_magnitude(self, name: str) -> None:
        summary = self.summaries[name]
        if max(summary.maximum, -summary.minimum) >= MAX_EXACT_INTEGER:
            raise build_exact_error(f'column "{name}" has values beyond 2^53, which models cannot group or interpolate')

    def split_predicate(self, predicate: Predicate) -> list[Box]:
        for condition in _iterate_conditions(predicate):
            if isinstance(condition, RangeCondition) and condition.column not in self.dictionaries:
                bounds = (bound for pair in condition.ranges for bound in pair if isinstance(bound, int))
                if not all(map(is_rounding_safe, bounds)):
                    self.check_precision(condition.column)
        return split_predicate(predicate, self.dictionaries.get)
