"""Compilation of the fitting and coding kernels ahead of the first job."""

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.model.fitting import files, pilots
from draftmark.model.fitting.columns import read_numbers
from draftmark.model.fitting.limits import FileLimits, reduce_synopsis
from draftmark.model.fitting.messages import decode_plan
from draftmark.model.fitting.reports import ReportFormat, add_reports, fit_report
from draftmark.model.fitting.sampling import derive_uniforms
from draftmark.model.fitting.settings import FittingSettings

_ROW_COUNT = 2048
# With these, so few rows get bins and dithered sums in several tiers.
_SETTINGS = FittingSettings(file_share=2.0, grid_share=1.0, report_share=1.0, min_report_row_count=_ROW_COUNT)


def _generate_rows() -> tuple[TableSchema, pa.Table]:
    numbers, random = np.arange(_ROW_COUNT), np.random.default_rng(0)
    columns = {
        Column("time", ColumnType.TIMESTAMP): numbers * 1_000_000,
        Column("key", ColumnType.BIGINT): random.integers(40, size=_ROW_COUNT) ** 2 // 40,
        Column("name", ColumnType.TEXT): (numbers % 3).astype(str),
        Column("price", ColumnType.DOUBLE): pa.array(random.lognormal(size=_ROW_COUNT).round(2), mask=numbers % 9 == 0),
        Column("ratio", ColumnType.DOUBLE): random.normal(size=_ROW_COUNT),
        Column("quantity", ColumnType.BIGINT): random.integers(1000, size=_ROW_COUNT),
        Column("order_id", ColumnType.BIGINT): numbers * 7,
    }
    schema = TableSchema("warm_up", tuple(columns), time_column="time", group_columns=("key", "name"))
    return schema, pa.table({column.name: values for column, values in columns.items()}).cast(schema.to_arrow())


def warm_up_fitting() -> None:
    """Compile each kernel, or load it from numba's cache, by running every step of the jobs on a small table."""
    (schema, rows), settings = _generate_rows(), _SETTINGS
    derive_uniforms(read_numbers(rows["key"].chunk(0))[0])
    pilot = pilots.Pilot(schema, settings)
    pilot.add_report(pilots.draw_pilot_report(schema, _ROW_COUNT, [rows], 0, settings))
    plan_file = pilots.create_plan_file(pilot, pilots.PlanScope(_ROW_COUNT, 1, 1), None, settings)
    shared, report_format = decode_plan(plan_file.content), ReportFormat(False, 1)
    delta = files.EncodedFile(fit_report(schema, shared, ReportFormat(True, 1, 4), [rows], 1, settings), shared)
    reports = [fit_report(schema, shared, report_format, [part], 2, settings) for part in (rows[:100], rows[100:])]
    window = files.attach_deltas(add_reports(None, reports, shared, report_format, settings), [delta], shared, 4)
    file = files.EncodedFile(files.encode_file(window, shared, False, 3, settings), shared)
    total = files.add_files([file, file], shared.plan, FileLimits(5, np.inf), settings)
    deleted = add_reports(None, reports[:1], shared, report_format, settings)
    remaining = files.subtract_rows(total, deleted, shared.plan, lambda sampled: sampled["order_id"].to_numpy() < 700)
    assert remaining is not None
    files.encode_file(reduce_synopsis(remaining, FileLimits(6, 100), settings), shared, False, 4, settings)
