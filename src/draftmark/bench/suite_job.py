"""One job of the suite: one table and seed, in every state."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from draftmark.bench.accuracy import AccuracyResult, SmallTable, score_models
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.generator import RowGenerator
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.own_queries import OWN_MIX, draw_own_queries, read_own_statements
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_builder import QueryBuilder
from draftmark.bench.query_mix import iterate_queries
from draftmark.bench.truth import load_truths
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema

MAX_STRATUM_SIZE = 8


@dataclass(frozen=True)
class SuiteSettings:
    """A cluster uses only the names of `states`."""

    states: tuple[ModelState, ...] = (ModelState("streaming"), ModelState("settled"))
    mixes: tuple[str, ...] = ("standard", "stress", "ad_hoc", OWN_MIX)
    query_count: int = 1700  # Per mix. The stress mix has three times as many classes, and queries.
    class_names: tuple[str, ...] = ()  # If not empty, the queries of other classes are skipped.
    thread_count: int = 1
    truth_cache: Path | None = None


class StateResult(NamedTuple):
    state: str
    result: AccuracyResult
    model_bytes: int


def create_suite_generator(dataset: DatasetSpec) -> RowGenerator:
    """Return a generator whose table name identifies the data set and seed."""
    generator = dataset.create_generator()
    generator.schema = replace(generator.schema, name=f"suite_{dataset.name}_{dataset.seed}")
    return generator


class SuiteJob:
    def __init__(self, dataset: DatasetSpec, settings: SuiteSettings) -> None:
        self.settings = settings
        self.generator = create_suite_generator(dataset)
        self._dataset = dataset
        self._builder = QueryBuilder(self.generator, dataset.seed)

    def draw_queries(self, row_counts: list[int]) -> list[list[BenchmarkQuery]]:
        """Divide the queries evenly among prefixes of the table. The last one also gets the fixed statements."""
        parts: list[list[BenchmarkQuery]] = [[] for _ in row_counts]
        for mix in self.settings.mixes:
            builder = self._builder.fork_builder(f"{self._dataset.seed} {mix}")
            queries = draw_own_queries(self._dataset.name, builder) if mix == OWN_MIX else iterate_queries(builder, mix)
            query_count = self.settings.query_count * (3 if mix == "stress" else 1)
            for index, row_count in enumerate(row_counts):
                builder.follow_stream(row_count)
                parts[index] += islice(queries, (query_count + index) // len(row_counts))
        if OWN_MIX in self.settings.mixes:
            parts[-1] += read_own_statements(self._dataset.name, self.generator.schema.name)
        class_names = self.settings.class_names
        return [[query for query in part if not class_names or query.query_class in class_names] for part in parts]

    def load_truths(self, queries: list[BenchmarkQuery], row_counts: list[int] | None = None) -> Iterator[pa.Table]:
        return load_truths(self.generator, queries, self.settings.thread_count, self.settings.truth_cache, row_counts)


def score_offline(job: SuiteJob) -> Iterator[StateResult]:
    """Build the models of each state in this process, and answer through the product's SQL executor."""
    (queries,) = job.draw_queries([job.generator.total_row_count])
    small_tables = []
    for suffix, rows in job.generator.lookup_tables.items():
        columns = tuple(Column(name, ColumnType.TEXT) for name in rows.column_names)
        schema = TableSchema(job.generator.schema.name + suffix, columns)
        small_tables.append(SmallTable(schema, rows.cast(schema.to_arrow())))
    for state in job.settings.states if queries else ():
        truths = job.load_truths(queries)
        models = build_models(job.generator, state, job.settings.thread_count)
        result = score_models(
            job.generator.schema,
            models.open_model_set(),
            queries,
            truths,
            AccuracyResult(MAX_STRATUM_SIZE),
            small_tables,
        )
        yield StateResult(state.name, result, models.file_bytes)
