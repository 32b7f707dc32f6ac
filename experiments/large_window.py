"""The merger's time and memory for one window, from real pieces that may stand for many copies of their rows.

python -m experiments.large_window prepare pieces --rows 130000000 --exponent 13
python -m experiments.large_window merge pieces --output large.model
"""

import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
from draftmark.model.leaf_training.merger import WindowMerger
from draftmark.model.leaf_training.shard_fit import fit_piece, sketch_rows

from draftmark.bench.datasets import create_generator
from draftmark.bench.placement import ShardedRows
from draftmark.model.warmup import compile_kernels
from experiments.scaled_models import scale_piece, scale_sketch

_SEED = 7
_THREAD_COUNT = 4


@click.group()
def main():
    pass


@main.command("prepare")
@click.argument("directory", type=Path)
@click.option("--rows", "row_count", default=130_000_000)
@click.option("--pieces", "piece_count", default=40)
@click.option("--exponent", default=0, help="Each row stands for 2**exponent rows.")
def write_messages(directory, row_count, piece_count, exponent):
    generator = create_generator("freight", _SEED, row_count)
    schema, merger = generator.schema, WindowMerger(generator.schema, is_settled=False)
    directory.mkdir(parents=True, exist_ok=True)

    def write_piece(index):
        piece = fit_piece(schema, merger.get_layout(index), shards.read_shard(index))
        (directory / f"{index}.piece").write_bytes(scale_piece(piece, exponent))

    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        shards = ShardedRows(generator, range(row_count), piece_count, pool)
        sketches = pool.map(lambda index: sketch_rows(schema, shards.read_shard(index)), range(piece_count))
        for index, sketch in enumerate(sketches):
            scaled_sketch = scale_sketch(schema, sketch, exponent)
            (directory / f"{index}.sketch").write_bytes(scaled_sketch)
            merger.add_sketch(index, scaled_sketch)
        merger.plan_layout()
        list(pool.map(write_piece, range(piece_count)))


@main.command("merge")
@click.argument("directory", type=Path)
@click.option("--output", "output_file", type=Path)
def merge_messages(directory, output_file):
    """Print each stage's seconds and the peak resident memory so far."""
    compile_kernels()
    merger = WindowMerger(create_generator("freight", _SEED, 1).schema, is_settled=False)
    indices = range(len(list(directory.glob("*.piece"))))

    def add_sketches():
        for index in indices:  # In the order of `prepare`, which gives the same layout.
            merger.add_sketch(index, (directory / f"{index}.sketch").read_bytes())

    def add_pieces():
        with ThreadPoolExecutor(_THREAD_COUNT) as pool:
            list(pool.map(lambda index: merger.add_piece(index, (directory / f"{index}.piece").read_bytes()), indices))

    for stage in (add_sketches, merger.plan_layout, add_pieces, merger.build_model):
        started_s, started_cpu_s = time.monotonic(), time.process_time()
        model = stage()
        wall_s, cpu_s = time.monotonic() - started_s, time.process_time() - started_cpu_s
        peak_gb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9
        print(f"{stage.__name__}: {wall_s:.1f} s, {cpu_s:.1f} CPU s, peak {peak_gb:.2f} GB")
    print(f"model: {len(model) / 1e6:.0f} MB")
    if output_file:
        output_file.write_bytes(model)


if __name__ == "__main__":
    main()
