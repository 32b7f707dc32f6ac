"""Plays the hosts and the merger in one process, and measures what they send."""

import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, fields, is_dataclass

import numpy as np
import pyarrow as pa
import zstandard

from draftmark.model.format.model import Model
from draftmark.model.training.merger import ReportMerger
from draftmark.model.training.plan import Plan, create_plan
from draftmark.model.training.range_coder import ENCODE, ROUND_ONLY, count_coded_bytes, create_coder
from draftmark.model.training.reports import DENSITY_FAMILY, exchange_report
from draftmark.model.training.row_encoding import encode_rows
from draftmark.model.training.summaries import merge_summaries, summarize_rows
from draftmark.schema import TableSchema


@dataclass
class TrainingCosts:
    sent_bytes: Counter = field(default_factory=Counter)
    cpu_s: Counter = field(default_factory=Counter)


def train_model(
    schema: TableSchema,
    read_host: Callable[[int], pa.Table],
    host_count: int,
    row_count: int,
    budget_bytes: float,
    rounding_ratio: float,
    pool: ThreadPoolExecutor,
    encoding_step: int = 0,
) -> tuple[Model, TrainingCosts]:
    """Every `encoding_step`-th host encodes its messages and stands for as many hosts. All round their sums."""
    costs, sample_rate = TrainingCosts(), np.clip(0.03 * row_count, 200_000, 10_000_000) / row_count

    def run_stage(name, function, *arguments):
        start_s = time.thread_time()
        result = function(*arguments)
        costs.cpu_s.update({name: time.thread_time() - start_s})
        return result

    def summarize_host(host):
        return run_stage("summary", summarize_rows, schema, read_host(host), sample_rate, host)

    def report_host(host):
        rows = run_stage("encoding", encode_rows, plan.structure.encoding, read_host(host))
        is_measured = encoding_step and host % encoding_step == 0
        coder = create_coder(ENCODE if is_measured else ROUND_ONLY, np.empty(1, np.uint8), host)

        def measure_blocks():
            size = 0
            for (index, tier), block in exchange_report(plan, coder, rows.statistics[-1].counts, rows):
                name = "density" if index == DENSITY_FAMILY else "+".join(plan.families[index].key_codes) or "table"
                costs.sent_bytes.update({name: encoding_step * (count_coded_bytes(coder) - size)})
                size = count_coded_bytes(coder)
                yield (index, tier), block

        run_stage("report", merger.add_report, rows.statistics, measure_blocks())
        if is_measured:
            summary = summaries[host]
            messages = {"fine bins": rows.statistics, "sample": summary.sample, "plan": _list_broadcast(plan)}
            messages["keys"] = (
                summary.dictionaries,
                summary.counts,
                [np.diff(item[0]) for item in summary.pairs.values()],
                [item[1:] for item in summary.pairs.values()],
                summary.dependencies,
            )
            costs.sent_bytes.update(
                {name: encoding_step * _count_compressed_bytes(item) for name, item in messages.items()}
            )

    summaries = list(pool.map(summarize_host, range(host_count)))
    summary = run_stage("merge summaries", merge_summaries, summaries)
    plan = run_stage("plan", create_plan, schema, summary, budget_bytes, host_count, rounding_ratio)
    merger = ReportMerger(plan)
    list(pool.map(report_host, range(host_count)))
    return run_stage("model", merger.build_model, summary.sample), costs


def _list_broadcast(plan: Plan) -> list:
    keys = [
        (np.diff(codes[: family.reported_key_count]) for codes in family.key_codes.values()) for family in plan.families
    ]
    moments = [[values.T for values in family.key_moments] for family in plan.families]
    return [plan.structure, plan.predictions, [list(item) for item in keys], moments]


def _count_compressed_bytes(value: object) -> int:
    """Compress the byte planes of every array in `value`."""
    if isinstance(value, pa.Table):
        value = [column.combine_chunks() for column in value.columns]
    if isinstance(value, pa.DictionaryArray):
        value = value.indices
    if isinstance(value, pa.StringArray):
        return len(zstandard.compress("\0".join(value.drop_null().to_pylist()).encode()))
    if isinstance(value, pa.Array):
        value = value.to_numpy(zero_copy_only=False)
    if isinstance(value, np.ndarray):
        data = np.ascontiguousarray(value).reshape(-1).view(np.uint8)
        return min(len(zstandard.compress(item.tobytes())) for item in (data, data.reshape(-1, value.itemsize).T))
    if is_dataclass(value):
        value = [getattr(value, item.name) for item in fields(value)]
    if isinstance(value, dict):
        value = list(value.values())
    return sum(map(_count_compressed_bytes, value)) if isinstance(value, list | tuple) else 0
