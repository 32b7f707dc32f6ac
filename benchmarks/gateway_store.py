"""What the gateway processes of one host spend on loading models, while a table receives 2M rows/s.

python -m benchmarks.gateway_store CACHE_DIRECTORY freight.files --processes 4 --seconds 120

The second argument is from `benchmarks.synopsis_builder streaming`. Its windows are the table's history. The stream
repeats its deltas and its last windows under new names, so nothing is downloaded. A second run has a warm cache.
"""

import asyncio
import itertools
import multiprocessing
import time
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec
import numpy as np
import psutil

from benchmarks.streaming_simulation import PlanFiles
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView, ViewManifest
from draftmark.gateway.host_cache import HostCache
from draftmark.gateway.model_cache import ModelCache
from draftmark.gateway.runs import planning
from draftmark.gateway.runs.workers import start_fork_server
from draftmark.gateway.served_view import LoadedManifest
from draftmark.model.coding.synopsis_format import decode_synopsis
from draftmark.model.fitting.messages import decode_plan
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.warmup import compile_model_kernels
from draftmark.storage.model_files import FileReference, compute_digest

_TICK_S = 2
_ROWS_PER_US = 2
_WINDOW_LAG_COUNT = 3  # Of ticks between the end of a window and its file.


class Stream:
    def __init__(self, all_files):
        self.contents, self._headers = {}, {}
        self._windows = [(data, each.plan) for each in all_files for data in each.windows]
        self._deltas = [(data, each.plan) for each in all_files for data in each.deltas]
        for data, plan in self._windows + self._deltas:
            synopsis = decode_synopsis(data, decode_plan(plan).reference)
            self._headers[data], self.schema = synopsis.row_count, synopsis.schema

    def _name_file(self, data, name):
        self.contents[digest := compute_digest(name)] = memoryview(data)
        return FileReference(digest, len(data), ("node",))

    def _create_record(self, kind, data, plan, start_tick):
        row_count = self._headers[data]
        rows = RowRange(Cut(start_tick), Cut(start_tick + row_count // _ROWS_PER_US), row_count)
        return ModelRecord(rows, kind, self._name_file(data, repr(rows).encode()), self._name_file(plan, plan))

    def iterate_views(self):
        windows, deltas, tick = [], [], 0
        for data, plan in self._windows:
            windows.append(self._create_record(ModelKind.WINDOW, data, plan, tick))
            tick = windows[-1].rows.end.tick
        window = self._windows[-1]
        for data, plan in itertools.cycle(self._deltas):
            deltas.append(self._create_record(ModelKind.DELTA, data, plan, tick))
            tick, delta_count = deltas[-1].rows.end.tick, self._headers[window[0]] // self._headers[data]
            if len(deltas) >= delta_count + _WINDOW_LAG_COUNT:
                windows.append(self._create_record(ModelKind.WINDOW, *window, deltas[0].rows.start.tick))
                del deltas[:delta_count]
            yield tick, TableView((*windows, *deltas))


def measure_cpu_s():
    """Return that of this process, and that of its workers."""
    children = psutil.Process().children(recursive=True)
    return np.array([time.process_time(), sum(sum(child.cpu_times()[:4]) for child in children)])


def count_runs(runs):
    """Return the number of runs, and of those without bins, which are runs of deltas."""
    return len(runs), sum(not run.stored.synopsis.structure.columns for run in runs)


async def follow_stream(stream, cache_directory, budget_bytes, tick_count, barrier):
    topology = SimpleNamespace(tables={"t": stream.schema}, settings=SimpleNamespace(model_budget_bytes=budget_bytes))
    config = SimpleNamespace(cache_directory=cache_directory, loads_models_lazily=False)
    is_loaded, table_id, tick, loaded = asyncio.Event(), stream.schema.table_id, 0, None
    cache = ModelCache(SimpleNamespace(gateway_config=config, topology=topology), lambda _: is_loaded.set())
    samples, delays_s, run_counts = [], [], []

    async def run_background():
        for step in itertools.count():
            started_s = time.monotonic()
            await asyncio.sleep(0.01)
            delays_s.append(time.monotonic() - started_s - 0.01)
            if step % 20 == 0:
                cache.start_compactions(tick)
                run_counts.append(count_runs(loaded.tables[table_id].runs))
            if step % 500 == 0:
                deletions.append(asyncio.create_task(cache.delete_unused_files([loaded])))

    deletions, start_s = [], time.monotonic()
    for index, (next_tick, view) in zip(range(tick_count + 1), stream.iterate_views(), strict=False):
        await asyncio.sleep((due_s := start_s + index * _TICK_S) - time.monotonic())
        staged = LoadedManifest("", ViewManifest({table_id: view}))
        is_loaded.clear()
        cache.start_table_loads(staged)
        await is_loaded.wait()
        tick, loaded, runs = next_tick, staged, staged.tables[table_id].runs
        cache.release_models([loaded])
        samples.append((time.monotonic() - due_s, len(runs), sum(run.info.size_bytes for run in runs)))
        if not index:
            barrier.wait()
            start_s, start_cpu_s, background = time.monotonic(), measure_cpu_s(), asyncio.create_task(run_background())
    core_counts = (measure_cpu_s() - start_cpu_s) / (time.monotonic() - start_s)
    background.cancel()
    await cache.close()
    return samples, core_counts, np.quantile(delays_s, [0.99, 1]), np.mean(run_counts, axis=0)


def run_process(stream, results, *arguments):
    async def read_model_file(_, reference):
        return stream.contents[reference.digest]

    HostCache.read_model_file = read_model_file
    start_fork_server()
    results.put(asyncio.run(follow_stream(stream, *arguments)))


@click.command()
@click.argument("cache_directory", type=Path)
@click.argument("path", type=Path)
@click.option("--processes", "process_count", default=4)
@click.option("--seconds", "duration_s", default=120)
@click.option("--budget", "budget_bytes", default=16e9)
@click.option("--boundary-cores", "core_count", default=planning.BOUNDARY_CORE_COUNT)
def main(cache_directory, path, process_count, duration_s, budget_bytes, core_count):
    compile_model_kernels()
    planning.BOUNDARY_CORE_COUNT, context = core_count, multiprocessing.get_context("fork")
    stream = Stream(msgspec.msgpack.decode(path.read_bytes(), type=tuple[FittingSettings, list[PlanFiles]])[1])
    results, barrier = context.Queue(), context.Barrier(process_count)
    arguments = stream, results, cache_directory, budget_bytes, duration_s // _TICK_S, barrier
    for _ in range(process_count):
        context.Process(target=run_process, args=arguments).start()
    reports = [results.get() for _ in range(process_count)]
    samples, core_counts, delays_s, mean_run_counts = map(np.array, zip(*reports, strict=True))
    latencies_s, run_counts, sizes = samples.max(axis=0).T
    print(f"first view: {latencies_s[0]:.2f} s, {run_counts[0]:.0f} runs, {sizes[0] / 1e6:,.0f} MB")
    print("tick to servable in every process, ms: median, p90, max", np.quantile(latencies_s[1:], [0.5, 0.9, 1]) * 1e3)
    print(f"runs at ticks: mean {run_counts[1:].mean():.1f}, max {run_counts[1:].max():.0f}")
    print(f"most mapped: {sizes.max() / 1e6:,.0f} MB")
    print("runs, mean over time: all, of deltas", mean_run_counts.mean(axis=0).round(2))
    print("cores of the host: gateways, workers", core_counts.sum(axis=0).round(3))
    print("event loop delay, ms: p99, max", (delays_s.max(axis=0) * 1e3).round(1))
    print(f"on disk: {sum(file.stat().st_size for file in cache_directory.rglob('*')) / 1e6:,.0f} MB")


if __name__ == "__main__":
    main()
