"""The accuracy of the product's models beside other summaries of the same size."""

import asyncio

import click
import pyarrow as pa

from benchmarks.comparison import CONFIDENCE, compare_methods, score_answers
from draftmark.bench.accuracy import answer_from_models, execute_query
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.query_mix import generate_queries
from draftmark.bench.truth import DEFAULT_CACHE_DIRECTORY, load_truths
from draftmark.cli.bench_options import Report, output_report, pass_datasets
from experiments.pair_models import PairModels
from experiments.samples import Sample, measure_parquet_row_bytes


@click.command(context_settings={"show_default": True})
@click.option("--queries", "query_count", default=200)
@click.option("--shards", "shard_count", default=32)
@click.option("--threads", "thread_count", default=8)
@output_report
@pass_datasets(allows_several_seeds=False)
def compare_summaries(dataset: DatasetSpec, query_count: int, shard_count: int, thread_count: int) -> Report:
    generator = dataset.create_generator()
    schema, state = generator.schema, ModelState(host_count=shard_count)
    # The per-pair models cannot answer a drill-down that involves both group columns.
    queries = [
        query
        for query in generate_queries(generator, "basic", query_count, dataset.seed)
        if (query.query_class, query.group_by) != ("drill_down", schema.group_columns[1:])
    ]
    truths = list(load_truths(generator, queries, thread_count, DEFAULT_CACHE_DIRECTORY))
    results, sizes = {}, []

    def add_method(name: str, size_bytes: float, answers: list[pa.Table]) -> None:
        results[name] = score_answers(queries, answers, truths)
        raw_bytes = generator.total_row_count * schema.raw_row_bytes
        sizes.append({"method": name, "bytes": int(size_bytes), "percent_of_raw": 100 * size_bytes / raw_bytes})

    models = build_models(generator, state, thread_count)
    model_set, budget_bytes = models.open_model_set(), models.file_bytes
    answers = [answer_from_models(schema, model_set, query.sql, CONFIDENCE)[0] for query in queries]
    add_method("models", budget_bytes, answers)
    parquet_row_bytes = measure_parquet_row_bytes(generator)
    for name, row_bytes, is_stratified in [
        ("uniform sample", schema.raw_row_bytes, False),
        ("stratified sample", schema.raw_row_bytes, True),
        ("stratified sample, compressed", parquet_row_bytes, True),
    ]:
        sample = Sample(generator, budget_bytes / row_bytes, is_stratified, thread_count)
        add_method(name, sample.row_count * row_bytes, [sample.answer_query(query) for query in queries])

    if all(
        name in generator.dictionaries and not generator.sample_rows(10_000)[name].null_count
        for name in schema.group_columns
    ):
        pair_models = PairModels(generator, budget_bytes, thread_count)

        async def answer_from_pairs() -> None:
            answers = [await execute_query(schema, query.sql, pair_models) for query in queries]
            add_method("per-pair models (no intervals)", pair_models.size_bytes, answers)

        asyncio.run(answer_from_pairs())
    return {
        "sizes": sizes,
        "all cells": compare_methods(results),
        "cells with 10,000+ rows": compare_methods(results, (), 10_000),
        "by filter count, 10,000+ rows": compare_methods(results, ["filter_count"], 10_000),
        "by class, 10,000+ rows": compare_methods(results, ["query_class"], 10_000),
    }


if __name__ == "__main__":
    compare_summaries()
