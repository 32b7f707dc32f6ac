"""The merging failure: coverage when many shards' intervals are merged as independent errors, beside the product's."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import click
import pyarrow as pa

from benchmarks.comparison import CONFIDENCE, compare_methods, score_answers
from draftmark.bench.accuracy import answer_from_models, execute_query
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.query_mix import generate_queries
from draftmark.bench.truth import DEFAULT_CACHE_DIRECTORY, load_truths
from draftmark.cli.bench_options import Report, add_query_options, output_report, pass_datasets
from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import Aggregation, GroupEstimates
from experiments.shard_models import answer_on_shard, merge_shard_answers, open_shard_model, train_shard_models

_EXPONENTS = {"per shard, variances summed": 2, "per shard, widths summed": 1}


class ShardSource:
    """Merges the shards' answers with `exponent`, and keeps them for the same query with another exponent."""

    def __init__(self, model_sets: list[ModelSet], pool: ThreadPoolExecutor) -> None:
        self._model_sets, self._pool = model_sets, pool
        self._answers: list[pa.Table] = []
        self.exponent = 2

    async def aggregate(self, aggregation: Aggregation, select_groups: object) -> GroupEstimates:
        if not self._answers:
            self._answers = list(self._pool.map(lambda models: answer_on_shard(models, aggregation), self._model_sets))
        return merge_shard_answers(aggregation, self._answers, self.exponent)


@click.command(context_settings={"show_default": True})
@click.option("--shards", "shard_count", default=500)
@add_query_options
@output_report
@pass_datasets(allows_several_seeds=False)
def compare_merging(
    dataset: DatasetSpec, mixes: tuple[str, ...], query_count: int, shard_count: int, thread_count: int
) -> Report:
    generator = dataset.create_generator()
    schema = generator.schema
    queries = [query for mix in mixes for query in generate_queries(generator, mix, query_count, dataset.seed)]
    truths = list(load_truths(generator, queries, thread_count, DEFAULT_CACHE_DIRECTORY))
    models = build_models(generator, ModelState(host_count=shard_count), thread_count)
    model_set = models.open_model_set()
    answers = {"draftmark": [answer_from_models(schema, model_set, query.sql, CONFIDENCE)[0] for query in queries]}
    shard_files = train_shard_models(generator, shard_count, thread_count)
    model_sets = [open_shard_model(schema, file) for file in shard_files]

    async def answer_from_shards() -> None:
        with ThreadPoolExecutor(min(thread_count, 4)) as pool:
            for query in queries:
                source = ShardSource(model_sets, pool)
                for name, source.exponent in _EXPONENTS.items():
                    answers.setdefault(name, []).append(await execute_query(schema, query.sql, source))

    asyncio.run(answer_from_shards())
    results = {name: score_answers(queries, tables, truths) for name, tables in answers.items()}
    return {
        "by size band": compare_methods(results, ["size_band"]),
        "by class": compare_methods(results, ["query_class"]),
        "by class, 10,000+ rows": compare_methods(results, ["query_class"], 10_000),
        "merged_model_bytes": models.file_bytes,
        "shard_model_bytes": sum(map(len, shard_files)),
    }


if __name__ == "__main__":
    compare_merging()
