"""CPU time of ModelSet.estimate_groups over the standard mix, on model files that two commits can share.

python -m experiments.query_cpu build models/settled --state settled
python -m experiments.query_cpu measure models/settled
"""

import asyncio
import json
import time
from collections import defaultdict
from pathlib import Path
from statistics import fmean

import click

from draftmark.bench.accuracy import AggregateSource, execute_query
from draftmark.bench.datasets import create_generator
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.query_mix import generate_queries
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.warmup import compile_kernels

_SEED = 7
_QUERY_COUNT = 300
_STREAMING_WINDOW_COUNT = 8


@click.group()
def main():
    pass


@main.command("build")
@click.argument("directory", type=Path)
@click.option("--state", type=click.Choice(["settled", "streaming"]), default="settled")
@click.option("--rows", "row_count", default=10**9)
@click.option("--threads", "thread_count", default=16)
def write_models(directory, state, row_count, thread_count):
    model_state = ModelState(state, window_count=1 if state == "settled" else _STREAMING_WINDOW_COUNT)
    models = build_models(create_generator("freight", _SEED, row_count), model_state, thread_count)
    directory.mkdir(parents=True, exist_ok=True)
    for index, file in enumerate(models.files):
        (directory / f"{index:03}.model").write_bytes(file)


@main.command("measure")
@click.argument("directory", type=Path)
def measure_queries(directory):
    """Print the mean milliseconds per query class. The timed queries follow a warm-up with other literals."""
    compile_kernels()
    models = [open_model(path.read_bytes()) for path in sorted(directory.glob("*.model"))]
    row_count = sum(model.row_count for model in models)
    generator = create_generator("freight", _SEED, row_count)
    model_set, costs_ms = ModelSet(generator.schema, models), defaultdict(list)

    def estimate_groups(aggregation):
        start_s = time.thread_time()
        estimates = model_set.estimate_groups(aggregation, 0.95)
        for name in ("all", query.query_class):
            costs_ms[name].append(1000 * (time.thread_time() - start_s))
        return estimates

    for query_count, seed in ((_QUERY_COUNT // 3, _SEED + 1), (_QUERY_COUNT, _SEED)):
        costs_ms.clear()
        for query in generate_queries(generator, "standard", query_count, seed):
            asyncio.run(execute_query(generator.schema, query.sql, AggregateSource(estimate_groups)))
    means = {name: round(fmean(values), 2) for name, values in sorted(costs_ms.items())}
    print(json.dumps({"rows": row_count, "models": len(models), **means}))


if __name__ == "__main__":
    main()
