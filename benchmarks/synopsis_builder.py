"""Builds, saves and loads the synopses of a benchmark table.

python -m benchmarks.synopsis_builder settled OUTPUT_DIRECTORY freight --seed 7 --rows 2e7 --set grid_share=0.01
python -m benchmarks.synopsis_builder streaming OUTPUT_DIRECTORY freight --rows 4e8 --hosts 500 --processes 12
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

import click
import msgspec
import numpy as np

from benchmarks.streaming_simulation import PlanFiles, format_costs, load_live_synopses, simulate_stream
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.suite_job import create_suite_generator
from draftmark.model.coding.synopsis_format import decode_synopsis, encode_synopsis
from draftmark.model.container import pack_arrays, unpack_arrays
from draftmark.model.fitting.policy import get_file_precision
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.table import fit_table
from draftmark.model.synopsis.parts import Synopsis

_CHUNK_ROW_COUNT = 1 << 18
_FILE_SUFFIX, _FILES_SUFFIX = ".file", ".files"  # The encoded file of a settled table, and those of a stream.


def _replace_file(path, data):
    temporary_path = Path(f"{path}.tmp")  # Readers may have the old file mapped.
    temporary_path.write_bytes(data)
    temporary_path.replace(path)


def save_synopses(path, synopses):
    _replace_file(path, pack_arrays(list(synopses)))


def load_synopses(path):
    """Return the synopses of `save_synopses`, mapped copy-on-write, or decode what a command saved."""
    data = np.memmap(path, np.uint8, "c")
    if Path(path).suffix == _FILE_SUFFIX:
        return [decode_synopsis(data.tobytes())]
    if Path(path).suffix != _FILES_SUFFIX:
        return unpack_arrays(data, list[Synopsis], is_writable=True)[0]
    settings, all_files = msgspec.msgpack.decode(data, type=tuple[FittingSettings, list[PlanFiles]])
    return load_live_synopses(all_files, settings)


def read_rows(generator, start, stop):
    for first_row in range(start, stop, _CHUNK_ROW_COUNT):
        yield generator.generate_batch(first_row, min(_CHUNK_ROW_COUNT, stop - first_row))


def build_settled(generator, settings, thread_count, seed=0):
    """Return the one synopsis of all rows of `generator`. `seed` selects the pilot sample and the sample."""
    bounds = np.linspace(0, generator.total_row_count, thread_count + 1).astype(np.int64).tolist()
    hosts = [partial(read_rows, generator, start, stop) for start, stop in pairwise(bounds)]
    with ThreadPoolExecutor(thread_count) as pool:
        return fit_table(generator.schema, hosts, generator.total_row_count, seed, settings, pool.map)


def describe_synopsis(synopsis):
    """Return a line for the synopsis and one for each tier."""
    sample = synopsis.sample
    lines = [f"{synopsis.row_count:,} rows, {len(sample.levels):,} sampled at level {sample.level}"]
    for stratum_set in synopsis.stratum_sets:
        for tier in stratum_set.tiers:
            bins = f" bins {tier.bins.values.shape} of {tier.bins.width / 6e7:g} min" if tier.bins else ""
            totals = f"totals {tier.totals.values.shape} of {tier.totals.width / 6e7:g} min"
            lines.append(f"  {','.join(stratum_set.columns) or 'table'}: {totals}{bins}")
    return "\n".join(lines)


def parse_settings(assignments):
    items = (assignment.split("=") for assignment in assignments)
    return msgspec.structs.replace(FittingSettings(), **{name: json.loads(value) for name, value in items})


@click.group()
def main():
    pass


@main.command("settled")
@click.argument("output_directory", type=Path)
@click.argument("table")
@click.option("--seed", default=7)
@click.option("--rows", "row_count", default=2e7)
@click.option("--threads", "thread_count", default=4)
@click.option("--set", "assignments", multiple=True, help="NAME=VALUE of a field of FittingSettings.")
def save_settled(output_directory, table, seed, row_count, thread_count, assignments):
    generator, start = create_suite_generator(DatasetSpec(table, seed, int(row_count), "key")), time.monotonic()
    settings = parse_settings(assignments)
    synopsis = build_settled(generator, settings, thread_count)
    data = encode_synopsis(synopsis, get_file_precision(settings), seed)
    share = len(data) / (generator.schema.raw_row_bytes * synopsis.row_count)
    print(f"{describe_synopsis(synopsis)}\nfile: {share:.2%} of raw bytes\n{time.monotonic() - start:.1f} s")
    _replace_file(output_directory / f"{table}-{seed}-{row_count / 1e6:g}M-settled{_FILE_SUFFIX}", data)


@main.command("streaming")
@click.argument("output_directory", type=Path)
@click.argument("table")
@click.option("--seed", default=7)
@click.option("--rows", "row_count", default=2e7)
@click.option("--hosts", "host_count", default=32)
@click.option("--processes", "process_count", default=4)
@click.option("--stop", "stop_share", default=1.0, help="The share of the rows after which the stream stops.")
@click.option("--set", "assignments", multiple=True, help="NAME=VALUE of a field of FittingSettings.")
@click.option("--one-reporter", "has_one_reporter", is_flag=True, help="Equivalent files, without the hosts' costs.")
def save_streaming(
    output_directory, table, seed, row_count, host_count, process_count, stop_share, assignments, has_one_reporter
):
    """Simulate the stream, and save the encoded files that are live at its end."""
    generator, start = create_suite_generator(DatasetSpec(table, seed, int(row_count), "arrival")), time.monotonic()
    settings, stop_row = parse_settings(assignments), int(stop_share * generator.total_row_count)
    all_files, costs = simulate_stream(generator, settings, host_count, process_count, stop_row, 0, has_one_reporter)
    print(f"{format_costs(costs, generator.schema, stop_row)}\n{time.monotonic() - start:.1f} s")
    suffix = f"-at{stop_share:g}" if stop_share < 1 else ""
    name = f"{table}-{seed}-{row_count / 1e6:g}M-streaming{host_count}{suffix}{_FILES_SUFFIX}"
    _replace_file(output_directory / name, msgspec.msgpack.encode((settings, all_files)))


if __name__ == "__main__":
    main()
