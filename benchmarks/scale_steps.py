"""The CPU time, bytes and memory of each step that one server runs for a window or a delta of a large cluster.

python -m benchmarks.scale_steps window --rows 4e9 --reports 210 --settled
python -m benchmarks.scale_steps delta --rows 4e6 --parts 210

A window's plan comes from a subset of the rows with scaled counts, and one host's report stands for all.
"""

import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import click
import msgspec
import numpy as np

from benchmarks.scale.samples import read_memory_bytes
from draftmark.bench.datasets import create_generator
from draftmark.cluster.kernels import compile_all_kernels
from draftmark.controller.model_budget import compute_extended_bytes
from draftmark.heap import trim_heap
from draftmark.model.compact_delta import CompactDeltaBuilder, KeyReference
from draftmark.model.delta import choose_sample_rate
from draftmark.model.training.sizing import choose_limits, compute_budget_bytes
from draftmark.model.training.summaries import summarize_rows
from draftmark.model.training.window_training import WindowMerger, answer_request, combine_answers, split_answer
from draftmark.model.wire.wire_format import compress_message
from draftmark.node.checkpoint_store import CheckpointStore

_CHUNK_ROW_COUNT = 500_000
_PLANNED_ROW_COUNT = 30_000_000
_COMBINED_REPORT_COUNTS = (1, 5)


@contextmanager
def time_step(name: str) -> Iterator[None]:
    trim_heap()
    Path("/proc/self/clear_refs").write_text("5")  # Resets VmHWM.
    start_s, start_gb = time.process_time(), read_memory_bytes(os.getpid(), "VmRSS") / 1e9
    yield
    duration_s, peak_gb = time.process_time() - start_s, read_memory_bytes(os.getpid(), "VmHWM") / 1e9
    print(f"{name}: {duration_s:.3f} s, from {start_gb:.2f} GB to a peak of {peak_gb:.2f}", flush=True)


def generate_chunks(generator, indices):
    for start in range(0, len(indices), _CHUNK_ROW_COUNT):
        yield generator.generate_rows(indices[start : start + _CHUNK_ROW_COUNT])


def summarize_subset(generator, rows, limits):
    step = max(len(rows) // _PLANNED_ROW_COUNT, 1)
    chunks = generate_chunks(generator, np.arange(rows.start, rows.stop, step))
    limits = msgspec.structs.replace(limits, sample_rate=min(step * limits.sample_rate, 1))
    summary = summarize_rows(generator.schema, limits, chunks, 0)
    return replace(
        summary,
        row_count=step * summary.row_count,
        categories={name: each._replace(counts=step * each.counts) for name, each in summary.categories.items()},
        pairs={names: each * [[1], [1], [step]] for names, each in summary.pairs.items()},
    ), step


@click.group()
def main():
    compile_all_kernels()


@main.command("window")
@click.option("--generator", "generator_name", default="freight")
@click.option("--rows", default=896e6)
@click.option("--reports", "report_count", default=210)
@click.option("--max-bytes", default=250e6, help="The limit that the merger's memory sets.")
@click.option("--settled", "is_settled", is_flag=True)
@click.option("--extensions", "extension_count", default=0, help="Further jobs of --rows that extend the window.")
def measure_window(generator_name, rows, report_count, max_bytes, is_settled, extension_count):
    row_count, checkpoint = int(rows), None
    generator = create_generator(generator_name, 1, row_count * (1 + extension_count))
    budget_bytes = min(max_bytes, compute_budget_bytes(generator.schema, row_count, is_settled))
    limits = choose_limits(generator.schema, row_count, budget_bytes, report_count, is_settled)
    for start in range(0, generator.total_row_count, row_count):
        extended_bytes = min(max_bytes, compute_extended_bytes(generator.schema, row_count, start + row_count))
        rows, has_successor = range(start, start + row_count), start + row_count < generator.total_row_count
        checkpoint = measure_job(generator, rows, limits, checkpoint, extended_bytes, has_successor)


def measure_job(generator, rows, limits, checkpoint, extended_bytes, has_successor):
    schema, report_count = generator.schema, limits.host_count
    merger, (summary, step) = WindowMerger(schema, limits), summarize_subset(generator, rows, limits)
    merger.add_summary(compress_message(summary))
    del summary
    with time_step("plan"):
        plan = merger.request_reports(checkpoint, extended_bytes)
    indices = rows.start + step * np.linspace(0, len(rows) // step - 1, len(rows) // report_count).astype(np.int64)
    with time_step("generating one host's rows, which the next two steps include"):
        sum(map(len, generate_chunks(generator, indices)))
    with time_step("summary"):
        summary = answer_request(merger.request_summaries(), generate_chunks(generator, indices), 0)
    with time_step("report"):
        parts = split_answer(plan, answer_request(plan, generate_chunks(generator, indices), 0))
    with time_step("adding all summaries"):
        other_merger = WindowMerger(schema, limits)
        for _ in range(report_count):
            other_merger.add_summary(summary)
        del other_merger
    durations_s, combined = np.zeros((len(parts), 2)), []
    for part, part_durations_s in zip(parts, durations_s, strict=True):
        for index, count in enumerate(_COMBINED_REPORT_COUNTS):
            start_s = time.process_time()
            content = combine_answers(plan, [part] * count, 0)
            part_durations_s[index] = time.process_time() - start_s
        combined.append(content)
    slopes_s = np.diff(durations_s)[:, 0] / np.diff(_COMBINED_REPORT_COUNTS)
    totals_s = durations_s[:, 0] + slopes_s * (report_count - 1)
    print(f"{len(parts)} partitions, extrapolated: the largest {totals_s.max():.1f} s, all {totals_s.sum():.1f} s")
    with time_step("adding the partitions"):
        for content in combined:
            merger.add_report(content)
    checkpoint = CheckpointStore(Path(tempfile.gettempdir())).write_checkpoint(merger) if has_successor else None
    with time_step("assembly"):
        size_bytes = len(merger.build_model())
    host_bytes = len(indices) * schema.raw_row_bytes
    sizes = {"summary": len(summary), "plan": len(plan), "report": sum(map(len, parts))}
    shares = (f"{name} {size / host_bytes:.2%}" for name, size in sizes.items())
    print("extended" if merger.is_extension else "new", f"window of {size_bytes / 1e6:.0f} MB;", *shares)
    return checkpoint


@main.command("delta")
@click.option("--generator", "generator_name", default="freight")
@click.option("--rows", default=4e6)
@click.option("--parts", "part_count", default=210)
def measure_delta(generator_name, rows, part_count):
    generator, builder, reference = create_generator(generator_name, 1, 10**9), CompactDeltaBuilder(), KeyReference()
    schema, row_count = generator.schema, int(rows)
    for tick in range(3):
        all_indices = np.array_split(np.arange(tick * row_count, (tick + 1) * row_count), part_count)
        chunks, rate = list(map(generator.generate_rows, all_indices)), choose_sample_rate(row_count)
        offers = [reference.get_offer(index) for index in range(part_count)]
        with time_step(f"tick {tick}, all hosts"):
            deltas = [builder.build_delta(schema, [chunks[key]], rate, key, offer) for key, offer in enumerate(offers)]
        with time_step(f"tick {tick}, merger"):
            _, reference = reference.merge_deltas(schema, enumerate(deltas))
        sent_bytes = sum(map(len, deltas)) + sum(len(offer.content) for offer in offers)
        print(f"tick {tick}: {sent_bytes / (row_count * schema.raw_row_bytes):.2%} of the raw bytes")


if __name__ == "__main__":
    main()
