"""Finds the cells that have no single true value, since the order in which floats are added decides them.

Such a cell is a comparison, rounding or rank of float totals that tie. PostgreSQL can return either value too.
"""

import dataclasses
from functools import partial

import numpy as np
import pyarrow as pa

from draftmark.catalog.storage_types import StorageType
from draftmark.sql.aggregation import Interval
from draftmark.sql.expressions import SqlType
from tests.sweep.claims import index_rows

ROUNDING_ERROR = 1e-12
EXACT_SCALE = 1024  # A total with so few binary places is taken as exact in any order.


def is_float_total(schema, measure):
    if measure.function not in ("sum", "avg", "stddev"):
        return False
    if measure.expression:
        return measure.expression.type in (SqlType.DOUBLE, SqlType.REAL)
    return next(column for column in schema.columns if column.name == measure.column).storage_type is StorageType.DOUBLE


def perturb_totals(interval, direction):
    """Make totals equal that differ only by rounding. Then move each by another multiple of `direction`."""
    totals = interval.estimate.to_numpy(zero_copy_only=False)
    rounded = np.array([float(f"{total:.12g}") for total in totals])
    rounded += direction * ROUNDING_ERROR * np.abs(rounded) * np.linspace(5, 10, len(totals))
    values = pa.array(np.where(totals * EXACT_SCALE % 1 == 0, totals, rounded), from_pandas=True)
    return Interval(values, values, values)


def scan_perturbed_groups(view, direction, aggregation):
    groups = view.scan_groups(aggregation)
    pairs = zip(aggregation.measures, groups.measures, strict=True)
    intervals = [perturb_totals(each, direction) if is_float_total(view.schema, item) else each for item, each in pairs]
    return dataclasses.replace(groups, measures=tuple(intervals))


def list_tied_rows(view, sql, time_zone):
    """Return the rows of the exact answer to `sql` under three other roundings of its float totals, each by key."""
    plan = view.plan_query(sql, time_zone, is_exact=True)
    scans = [partial(scan_perturbed_groups, view, direction) for direction in (-1, 0, 1)]
    return [index_rows(view.execute_plan(plan, scan).table) for scan in scans]
