"""Builds model files from reports and other files. Each result depends only on the arguments."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.model.coding.synopsis_format import LOSSLESS, decode_synopsis
from draftmark.model.fitting import policy
from draftmark.model.fitting.coarsening import thin_sample
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.grid_limits import MAX_GRID_VALUE_COUNT
from draftmark.model.fitting.limits import FileLimits, count_reducible_values, reduce_synopsis
from draftmark.model.fitting.merging import attach_sample, merge_synopses, subtract_synopsis
from draftmark.model.fitting.messages import SharedPlan
from draftmark.model.fitting.plan import Plan
from draftmark.model.fitting.reports import add_new_sets, encode_under_plan
from draftmark.model.fitting.resolutions import count_strata
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.synopsis.parts import NULL_CODE, StratumSet, Synopsis


class EncodedFile(NamedTuple):
    content: bytes | memoryview
    shared: SharedPlan

    def decode_synopsis(self) -> Synopsis:
        return decode_synopsis(bytes(self.content), self.shared.reference)


def encode_file(synopsis: Synopsis, shared: SharedPlan, is_delta: bool, seed: int, settings: FittingSettings) -> bytes:
    """`seed` must differ between all files, except between copies of one."""
    return encode_under_plan(synopsis, shared, LOSSLESS if is_delta else policy.get_file_precision(settings), seed)


def _widen_synopsis(synopsis: Synopsis, schema: TableSchema, plan: Plan) -> Synopsis:
    """Give `synopsis`, which was fitted under `plan`, the columns that `schema` has gained since, as NULLs."""
    if len(synopsis.schema.columns) >= len(schema.columns):
        return synopsis
    plan = add_new_sets(plan, schema, len(synopsis.schema.columns), FittingSettings())
    return merge_synopses([synopsis, fit_synopsis(schema, plan, [], level=0)], plan.stratum_sets)


def add_samples(schema: TableSchema, deltas: Iterable[EncodedFile], shared: SharedPlan, level: int) -> Synopsis:
    """Return the sum of `deltas` at `level`, without strata and sketches."""
    empty = fit_synopsis(schema, replace(shared.plan, stratum_sets=shared.plan.stratum_sets[:1]), [], level)
    synopses = chain([empty], (thin_sample(each.decode_synopsis(), level) for each in deltas))
    no_sets = (StratumSet((), ()),)
    return merge_synopses(replace(each, stratum_sets=no_sets, sketch_sets=()) for each in synopses)


def attach_deltas(report: Synopsis, deltas: Iterable[EncodedFile], shared: SharedPlan, level: int) -> Synopsis:
    """Return the window of the merged `report` and the sample of `deltas`, which have the same rows."""
    return attach_sample(report, add_samples(report.schema, deltas, shared, level))


def add_files(files: Sequence[EncodedFile], plan: Plan, limits: FileLimits, settings: FittingSettings) -> Synopsis:
    """Return the sum of `files`, the first of which was fitted under `plan`.

    Files may share their buckets, so the partial sum is reduced instead of each, once a batch of them may have
    doubled it.
    """
    pending, totals = deque(files), list[Synopsis]()

    def decode_batch() -> Iterator[Synopsis]:
        value_count = 0
        if totals:
            yield reduce_synopsis(totals.pop(), FileLimits(limits.level, MAX_GRID_VALUE_COUNT), settings)
        while pending and value_count < MAX_GRID_VALUE_COUNT / 2:
            synopsis = thin_sample(pending.popleft().decode_synopsis(), limits.level)
            value_count += count_reducible_values(synopsis)
            yield synopsis

    while pending:
        totals.append(merge_synopses(decode_batch(), plan.stratum_sets))
    return totals[0]


def subtract_rows(
    base: Synopsis, deleted: Synopsis, plan: Plan, find_deleted_rows: Callable[[pa.Table], np.ndarray | None]
) -> Synopsis | None:
    """Return `base` without the rows of `deleted`. Both were fitted under `plan`.

    `find_deleted_rows` returns the mask of the sampled rows that are deleted. If it returns None, so does this.
    """
    base = _widen_synopsis(base, deleted.schema, plan)
    is_deleted = find_deleted_rows(
        _read_sampled_rows(base, base.schema.unmodeled_columns + deleted.schema.unmodeled_columns)
    )
    return None if is_deleted is None else subtract_synopsis(base, deleted, is_deleted)


def _read_sampled_rows(synopsis: Synopsis, unmodeled_names: tuple[str, ...]) -> pa.Table:
    """Return the sample as stored rows, without the long texts that it omits and the columns that it has as NULL."""
    columns = {name: values for name, values in synopsis.sample.columns.items() if name not in unmodeled_names}
    for name in columns.keys() & synopsis.dictionaries.keys():
        codes, values = columns[name].to_numpy(), synopsis.dictionaries[name]
        if pa.types.is_string(values.type):
            columns[name] = pa.DictionaryArray.from_arrays(pa.array(codes - 1, mask=codes == NULL_CODE), values[1:])
        else:
            columns[name] = values.take(codes)
    return pa.table(columns)


def list_keys(synopsis: Synopsis) -> list[pa.Array]:
    """Return the values of each group column that have rows."""
    sets = {each.columns: each for each in synopsis.stratum_sets}
    names = synopsis.schema.group_columns
    return [synopsis.dictionaries[name].take(count_strata(sets[name,]).codes[0]) for name in names]


def find_time_limits(synopsis: Synopsis) -> tuple[int, int] | None:
    """Return inclusive limits of the time column, or None if there is no such column or no row."""
    grids = [tier.totals for tier in synopsis.stratum_sets[0].tiers]
    if synopsis.schema.time_column is None or not grids:
        return None
    return int(grids[0].starts[0]), int(grids[0].ends[-1]) - 1


def has_plan_expired(shared: SharedPlan, table_row_count: int, window: Synopsis, settings: FittingSettings) -> bool:
    """Return whether the rows after `window` need a new streaming plan."""
    planned_count = shared.planned_row_count
    return planned_count > 0 and policy.is_plan_expired(shared, planned_count, table_row_count, window, settings)
