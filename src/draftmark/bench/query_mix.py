"""The query mixes that apply to every table, by name."""

from collections.abc import Callable, Iterator
from itertools import islice

from msgspec.structs import replace

from draftmark.bench.ad_hoc_mix import draw_ad_hoc_queries
from draftmark.bench.generator import RowGenerator
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_builder import QueryBuilder
from draftmark.bench.standard_mix import BasicMix, StandardMix
from draftmark.bench.stress_mix import draw_stress_queries

# Each function yields queries without end.
QUERY_MIXES: dict[str, Callable[[QueryBuilder], Iterator[BenchmarkQuery]]] = {
    "standard": lambda builder: StandardMix(builder).draw_queries(),
    "stress": draw_stress_queries,
    "ad_hoc": draw_ad_hoc_queries,
    "basic": lambda builder: BasicMix(builder).draw_queries(),
}


def iterate_queries(builder: QueryBuilder, mix: str) -> Iterator[BenchmarkQuery]:
    return (replace(query, mix=mix) for query in QUERY_MIXES[mix](builder))


def draw_queries(builder: QueryBuilder, mix: str, query_count: int) -> list[BenchmarkQuery]:
    return list(islice(iterate_queries(builder, mix), query_count))


def generate_queries(generator: RowGenerator, mix: str, query_count: int, seed: int) -> list[BenchmarkQuery]:
    return draw_queries(QueryBuilder(generator, seed), mix, query_count)
