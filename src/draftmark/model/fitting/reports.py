"""Reports: the encoded synopses that hosts fit to disjoint rows, and their sum."""

from collections.abc import Iterable
from functools import lru_cache
from itertools import chain
from weakref import WeakKeyDictionary

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.model.coding.synopsis_format import LOSSLESS, Precision, decode_synopsis, encode_synopsis
from draftmark.model.fitting.dictionary_limits import omit_new_texts
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.messages import SharedPlan
from draftmark.model.fitting.plan import Plan
from draftmark.model.fitting.planning import create_counting_plan, create_delta_plan
from draftmark.model.fitting.policy import choose_precision
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.size_limits import SampleExcess
from draftmark.model.synopsis.parts import Synopsis

_INITIAL_SAMPLED_ROW_SHARE = 0.2  # The expected encoded size of a sampled row, relative to its raw bytes.
# Reusing a delta plan reuses the indexes of its strata.
_DELTA_PLANS = WeakKeyDictionary[Plan, dict[tuple[bool, FittingSettings], Plan]]()


class ReportFormat(msgspec.Struct, frozen=True):
    """What all reports of one job share, besides their plan."""

    is_delta: bool
    host_count: int  # With many hosts, reports have less detail.
    level: int | None = None  # Of the sample. With None, none is drawn.
    is_lossless: bool = False  # A delta always is.
    max_excess: SampleExcess = SampleExcess()  # Of all reports together.

    def derive_plan(self, shared: SharedPlan, settings: FittingSettings) -> Plan:
        if not self.is_delta:
            return shared.plan
        plans, key = (
            _DELTA_PLANS.setdefault(shared.plan, {}),
            (self.host_count > settings.max_full_host_count, settings),
        )
        if key not in plans:
            plans[key] = create_delta_plan(shared.plan, self.host_count, settings)
        return plans[key]


@lru_cache(1024)
def create_initial_plan(schema: TableSchema, settings: FittingSettings) -> SharedPlan:
    """Return the plan of deltas before any row is known. It has no bins, and samples uniformly."""
    plan = create_counting_plan(schema, schema.to_arrow().empty_table(), settings)
    sampled_row_bytes = _INITIAL_SAMPLED_ROW_SHARE * schema.raw_row_bytes
    return SharedPlan(create_delta_plan(plan, 1, settings), None, sampled_row_bytes)


def add_new_sets(plan: Plan, schema: TableSchema, old_column_count: int, settings: FittingSettings) -> Plan:
    """Give a stratum set to each text among the columns of `schema` after the first `old_column_count`."""
    added, planned = {(column.name,) for column in schema.columns[old_column_count:]}, plan.stratum_sets
    added -= {each.columns for each in planned}
    sets = [each for each in create_initial_plan(schema, settings).plan.stratum_sets if each.columns in added]
    return replace(plan, stratum_sets=(*planned, *sets))


def _add_new_columns(plan: Plan, schema: TableSchema, shared: SharedPlan, settings: FittingSettings) -> Plan:
    """Sum or list the columns that `schema` has gained since `shared` was made. They do not affect the draw."""
    columns = schema.columns[len(shared.reference.header.schema.columns) :] if shared.reference else ()
    if not columns:
        return plan
    plan = add_new_sets(plan, schema, len(schema.columns) - len(columns), settings)
    added, factors = {column.name for column in columns}, plan.size_function.factors
    moments = create_initial_plan(schema, settings).plan.moments
    sums = [each for each in moments if each.kind == "sum" and each.column in added]
    sums = sums[: settings.max_measure_count - len(factors)]
    stop = 1 + len(factors)  # The moments are the rows, the sums, and then the NULLs.
    size_function = replace(plan.size_function, factors=np.append(factors, np.zeros(len(sums))))
    return replace(plan, moments=(*plan.moments[:stop], *sums, *plan.moments[stop:]), size_function=size_function)


def fit_report(
    schema: TableSchema,
    shared: SharedPlan,
    report_format: ReportFormat,
    chunks: Iterable[pa.Table],
    seed: int,
    settings: FittingSettings,
) -> bytes:
    """`seed`, in [0, 2 ** 64), decides the sample and the dither. It must be drawn anew for every call."""
    plan = _add_new_columns(report_format.derive_plan(shared, settings), schema, shared, settings)
    max_excess = report_format.max_excess.divide_rows(report_format.host_count)
    synopsis = fit_synopsis(schema, plan, chunks, report_format.level, seed, max_excess)
    if report_format.is_delta and report_format.level:
        synopsis = omit_new_texts(synopsis, plan)
    is_lossless = report_format.is_delta or report_format.is_lossless
    precision = LOSSLESS if is_lossless else choose_precision(report_format.host_count, settings)
    return encode_under_plan(synopsis, shared, precision, seed)


def encode_under_plan(synopsis: Synopsis, shared: SharedPlan, precision: Precision, seed: int) -> bytes:
    """If the table has the plan's columns, the message omits the schema, and decodes with that of the plan."""
    own, planned = synopsis.schema, shared.reference.header.schema if shared.reference else synopsis.schema
    if (own.columns, own.unmodeled_columns) == (planned.columns, planned.unmodeled_columns):
        synopsis = replace(synopsis, schema=planned)
    detailed_sets = [each.columns for each in shared.plan.stratum_sets if each.is_detailed]
    preferred_sets = ((), *detailed_sets) if detailed_sets else ()  # The table's totals never lose to a learned set.
    return encode_synopsis(synopsis, precision, seed, shared.reference, preferred_sets)


def add_reports(
    total: Synopsis | None,
    reports: Iterable[bytes],
    shared: SharedPlan,
    report_format: ReportFormat,
    settings: FittingSettings,
) -> Synopsis:
    """Return the sum of `total` and `reports`, of which one at a time is decoded."""
    synopses = chain([total] if total else [], (decode_synopsis(data, shared.reference) for data in reports))
    return merge_synopses(synopses, report_format.derive_plan(shared, settings).stratum_sets, limits_grids=True)
