"""Totals of all rows by the second group column, from the generator and from an `exact` query."""

import multiprocessing
from functools import partial

import duckdb
import pyarrow as pa

from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.query import Aggregate, BenchmarkQuery
from draftmark.bench.truth import merge_truths, normalize_truth
from draftmark.catalog.column_types import ColumnType

_BATCH_ROW_COUNT = 1 << 18


def build_totals_query(dataset: DatasetSpec) -> BenchmarkQuery:
    schema = dataset.create_generator().schema
    sums = [Aggregate("sum", column.name) for column in schema.columns if column.type is ColumnType.DOUBLE]
    return BenchmarkQuery("totals", schema.name, tuple(sums), group_by=schema.group_columns[1:])


def compute_totals(dataset: DatasetSpec, row_count: int, host_index: int, host_count: int) -> pa.Table:
    """Return this host's share of the totals of the first `row_count` rows, using all its cores."""
    first_rows = range(0, row_count, _BATCH_ROW_COUNT)[host_index::host_count]
    process_count = min(multiprocessing.cpu_count(), len(first_rows))
    with multiprocessing.get_context("spawn").Pool(process_count) as pool:
        shares = [first_rows[index::process_count] for index in range(process_count)]
        return merge_truths(pool.map(partial(_sum_batches, dataset, row_count), shares))


def _sum_batches(dataset: DatasetSpec, row_count: int, first_rows: range) -> pa.Table:
    generator, query = dataset.create_generator(), build_totals_query(dataset)
    totals = []
    with duckdb.connect(config={"threads": 1}) as database:
        for first_row in first_rows:
            batch = generator.generate_batch(first_row, min(_BATCH_ROW_COUNT, row_count - first_row))
            statistics = database.register(query.table, batch).sql(query.truth_sql).to_arrow_table()
            totals.append(normalize_truth(query, statistics))
    return merge_truths(totals)
