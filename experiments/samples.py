"""Uniform and stratified samples, answered by Horvitz-Thompson estimates with normal intervals."""

import io
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from benchmarks.comparison import NORMAL_QUANTILE
from draftmark.bench.generator import RowGenerator
from draftmark.bench.query import Aggregate, BenchmarkQuery

_BATCH_ROW_COUNT = 1 << 20
_PILOT_ROW_COUNT = 2_000_000


def measure_parquet_row_bytes(generator: RowGenerator) -> float:
    """Return the bytes per row of a sample stored as Parquet with zstd."""
    rows, sink = generator.sample_rows(_PILOT_ROW_COUNT), io.BytesIO()
    pyarrow.parquet.write_table(rows, sink, compression="zstd")
    return sink.tell() / len(rows)


def plan_strata(generator: RowGenerator, sample_rate: float) -> Callable[[pa.Table], tuple[np.ndarray, np.ndarray]]:
    """Return a function from rows to their strata (the first group column) and inclusion probabilities.

    Half of the sample is allocated in proportion to the stratum sizes and half to their square roots.
    """
    column = generator.schema.group_columns[0]
    pilot = pc.value_counts(generator.sample_rows(_PILOT_ROW_COUNT)[column].cast(pa.string()))
    counts = pilot.field("counts").to_numpy()
    boosts = np.append(counts, 0.5) ** -0.5 * counts.sum() / np.sqrt(counts).sum()
    probabilities = np.minimum(sample_rate * (1 + boosts) / 2, 1)

    def assign_strata(rows: pa.Table) -> tuple[np.ndarray, np.ndarray]:
        strata = pc.index_in(rows[column].cast(pa.string()), pilot.field("values")).fill_null(len(counts)).to_numpy()
        return strata, probabilities[strata]

    return assign_strata


class Sample:
    """A stratified sample is systematic in (stratum, time) order, so its Poisson variance estimate is conservative."""

    def __init__(self, generator: RowGenerator, row_count: float, is_stratified: bool, thread_count: int) -> None:
        sample_rate = min(1.0, row_count / generator.total_row_count)
        assign_strata = plan_strata(generator, sample_rate) if is_stratified else None

        def sample_batch(first_row: int) -> pa.Table:
            random = np.random.default_rng([generator.seed, first_row])
            rows = generator.generate_batch(first_row, min(_BATCH_ROW_COUNT, generator.total_row_count - first_row))
            if assign_strata:
                strata, probabilities = assign_strata(rows)
                order = np.argsort(strata, kind="stable")
                crossings = np.diff(np.floor(random.random() + np.cumsum(probabilities[order])), prepend=0)
                selected = np.sort(order[crossings > 0])
                weights = 1 / probabilities[selected]
            else:
                selected = np.flatnonzero(random.random(len(rows)) < sample_rate)
                weights = np.full(len(selected), 1 / sample_rate)
            return rows.take(selected).append_column("sample_weight", pa.array(weights))

        with ThreadPoolExecutor(thread_count) as pool:
            rows = pa.concat_tables(pool.map(sample_batch, range(0, generator.total_row_count, _BATCH_ROW_COUNT)))
        self.row_count = len(rows)
        self._database = duckdb.connect(config={"threads": thread_count})
        self._database.from_arrow(rows).create(generator.schema.name)

    def answer_query(self, query: BenchmarkQuery) -> pa.Table:
        values = []
        for index, aggregate in enumerate(query.aggregates):
            estimate, variance = _format_estimator(aggregate)
            half_width = f"{NORMAL_QUANTILE} * sqrt(greatest({variance}, 0))"
            values += [
                f"{estimate} AS value_{index}",
                f"{estimate} - {half_width} AS value_{index}_low",
                f"{estimate} + {half_width} AS value_{index}_high",
            ]
        limit = f" ORDER BY value_0 DESC LIMIT {query.limit}" if query.limit else ""
        return self._database.sql(query.format_select(values) + limit).to_arrow_table()


def _format_estimator(aggregate: Aggregate) -> tuple[str, str]:
    """Return the SQL of the estimate and of its variance; that of AVG is linearized."""
    value = f"{aggregate.column}::DOUBLE" if aggregate.column else "1"
    indicator = f"({value} IS NOT NULL)::INT"

    def format_variance(term: str) -> str:
        return f"sum(sample_weight * (sample_weight - 1) * {term})"

    count, total = f"sum(sample_weight * {indicator})", f"sum(sample_weight * {value})"
    if aggregate.function == "count":
        return f"coalesce({count}, 0)", format_variance(indicator)
    if aggregate.function == "sum":
        return total, format_variance(f"{value} ** 2")
    mean = f"({total} / {count})"
    squares = f"{format_variance(f'{value} ** 2')} - 2 * {mean} * {format_variance(value)}"
    return mean, f"({squares} + {mean} ** 2 * {format_variance(indicator)}) / {count} ** 2"
