"""CPU time of ModelSet.estimate_groups over the standard mix, on model files that two commits can share.

python -m experiments.query_cpu build models/settled --state settled
python -m experiments.query_cpu measure models/settled
"""

import json
import time
from collections import defaultdict
from itertools import count, repeat
from pathlib import Path
from statistics import fmean

import click
import numpy as np

from draftmark.bench.datasets import create_generator
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.query_mix import generate_queries
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.point_model import PointModel
from draftmark.model.warmup import compile_kernels
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select

_SEED = 7
_TICKS_PER_WINDOW = 5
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


def list_aggregations(generator, mix, query_count, seed):
    """Return (query class, aggregation) for the aggregations of `query_count` queries."""
    return [
        (query.query_class, aggregation)
        for query in generate_queries(generator, mix, query_count, seed)
        for aggregation in plan_select(parse_statement(query.sql), generator.schema, 0, "UTC").aggregations
    ]


def iterate_model_sets(schema, files):
    """Yield the model set of each tick. Opening a file again stands for a new model, which has no cached state.

    Each tick adds a delta. Every _TICKS_PER_WINDOW ticks, the oldest deltas go and one window but the first is new.
    """
    models = [open_model(file) for file in files]
    windows = [model for model in models if not isinstance(model, PointModel)]
    delta_files = files[len(windows) :]
    if not delta_files:
        yield from repeat(ModelSet(schema, models))
    deltas, min_delta_count = models[len(windows) :], len(delta_files) - _TICKS_PER_WINDOW // 2
    for tick in count():
        deltas.append(open_model(delta_files[tick % len(delta_files)]))
        if tick % _TICKS_PER_WINDOW == 0:
            deltas = deltas[-min_delta_count:]
            index = 1 + tick // _TICKS_PER_WINDOW % (len(windows) - 1)
            windows[index] = open_model(files[index])
        yield ModelSet(schema, windows + deltas)


@main.command("measure")
@click.argument("directory", type=Path)
@click.option("--queries", "query_count", default=400)
@click.option("--queries-per-tick", default=20, help="The queries that one model set answers.")
@click.option("--classes", default="", help="A comma-separated subset of the query classes.")
def measure_queries(directory, query_count, queries_per_tick, classes):
    """Print the mean CPU milliseconds per query class, after a warm-up with other literals.

    "tick" is the time to open a tick's new models and build its model set. "all" includes each query's share of it.
    """
    compile_kernels()
    files = [np.memmap(path, mode="r") for path in sorted(directory.glob("*.model"))]
    row_count = sum(open_model(file).row_count for file in files)
    generator = create_generator("freight", _SEED, row_count)
    model_sets, costs_ms = iterate_model_sets(generator.schema, files), defaultdict(list)
    for pass_query_count, seed in ((query_count // 4, _SEED + 1), (query_count, _SEED)):
        costs_ms.clear()
        aggregations = list_aggregations(generator, "standard", pass_query_count, seed)
        aggregations = [pair for pair in aggregations if not classes or pair[0] in classes.split(",")]
        for index, (query_class, aggregation) in enumerate(aggregations):
            if index % queries_per_tick == 0:
                start_s = time.process_time()
                model_set = next(model_sets)
                costs_ms["tick"].append(1000 * (time.process_time() - start_s))
            start_s = time.process_time()
            model_set.estimate_groups(aggregation, 0.95)
            costs_ms[query_class].append(1000 * (time.process_time() - start_s))
    means = {name: round(fmean(values), 2) for name, values in sorted(costs_ms.items())}
    mean_ms = round(sum(map(sum, costs_ms.values())) / len(aggregations), 2)
    print(json.dumps({"rows": row_count, "models": len(files), "all": mean_ms, **means}))


if __name__ == "__main__":
    main()
