"""Builds a table's models in one process, through the product's fitting and coding, without storing any rows."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from typing import Any, Literal, NamedTuple, Protocol

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import RowGenerator
from draftmark.catalog.schema import TableSchema
from draftmark.model.coding.synopsis_format import LOSSLESS, decode_synopsis, encode_synopsis
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting import planning, policy
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import attach_sample, merge_synopses
from draftmark.model.fitting.messages import SharedPlan, share_plan
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.table import ChunkReader, fit_table
from draftmark.model.synopsis.parts import Synopsis
from draftmark.sql.aggregation import Aggregation, GroupEstimates

DEFAULT_SETTINGS = FittingSettings()
_CHUNK_ROW_COUNT = 1 << 18

StateName = Literal["settled", "streaming", "throughput", "deltas"]
SegmentKind = Literal["settled", "window", "delta"]

# The kind of each segment, and the share of the table's rows at which it ends.
_SEGMENT_ENDS: dict[StateName, list[tuple[SegmentKind, float]]] = {
    "settled": [("settled", 1)],
    "streaming": [("window", 0.24), ("window", 0.96), ("delta", 1)],
    "throughput": [("settled", 0.33), ("window", 0.5), ("window", 0.92), ("delta", 1)],
    "deltas": [("delta", 0.1), ("delta", 1)],
}


@dataclass(frozen=True)
class ModelState:
    """How a table's rows are divided among models.

    A settled table has the one model of OPTIMIZE TABLE. A streaming one has windows, and deltas for its newest rows. In
    the state "deltas", no window has closed. "throughput" has the mean shares of the one-host throughput run.
    """

    name: StateName = "settled"
    host_count: int = 32
    sample_seed: int = 0  # Redraws the pilot, the sample and the rounding.


class ModelRows(NamedTuple):
    """The rows of one window or delta."""

    kind: SegmentKind
    hosts: Sequence[ChunkReader]
    row_count: int


class OfflineModels(NamedTuple):
    """`synopses` are the settled ones, the sum of the windows and the sum of the deltas, as decoded from files."""

    schema: TableSchema
    synopses: list[Synopsis]
    file_bytes: int

    def open_model_set(self) -> ModelSet:
        return ModelSet(self.schema, list(map(StoredSynopsis, self.synopses)))

    def summarize_sizes(self) -> dict[str, Any]:
        row_count = sum(each.row_count for each in self.synopses)
        raw_bytes = row_count * self.schema.raw_row_bytes
        return {
            "raw_bytes": raw_bytes,
            "model_bytes": self.file_bytes,
            "model_percent_of_raw": 100 * self.file_bytes / raw_bytes,
            "sampled_percent_of_rows": 100 * sum(len(each.sample.levels) for each in self.synopses) / row_count,
        }


class Estimator(Protocol):
    def estimate_groups(self, aggregation: Aggregation, confidence: float) -> GroupEstimates: ...


def _plan_stream(
    schema: TableSchema, first: ModelRows, row_count: int, host_count: int, seed: int, settings: FittingSettings
) -> SharedPlan:
    """The plan knows only the rows of `first`, so later rows bring new strata and times."""
    rate = planning.choose_pilot_rate(schema, first.row_count, settings)
    pilot = pa.concat_tables(planning.draw_pilot(schema, read(), rate, seed + i) for i, read in enumerate(first.hosts))
    counting_plan = planning.create_counting_plan(schema, pilot, settings, True)
    counts = fit_synopsis(schema, counting_plan, (chunk for read in first.hosts for chunk in read()))
    budget = policy.choose_streaming_budget(schema, first.row_count, row_count, host_count, 1, settings)
    return share_plan(planning.create_plan(counting_plan, pilot, counts, budget, settings), pilot, counts)


def fit_segments(
    schema: TableSchema,
    segments: Sequence[ModelRows],
    host_count: int,
    seed: int,
    settings: FittingSettings = DEFAULT_SETTINGS,
    map_hosts: Callable[..., Iterable[Any]] = map,
) -> OfflineModels:
    """`host_count` selects the precision and the contents of deltas.

    Merged sums are rounded once, which gives them the variance of rounding each host's report.
    """
    random, precision = np.random.default_rng(seed), policy.choose_precision(host_count, settings)
    precision = precision._replace(lossless_share=min(precision.lossless_share, settings.lossless_file_share))
    segments, row_count = [each for each in segments if each.row_count], sum(each.row_count for each in segments)

    def draw_seed() -> int:
        return int(random.integers(2**62))

    files = [
        encode_synopsis(fit_table(schema, hosts, count, draw_seed(), settings, map_hosts), precision, draw_seed())
        for kind, hosts, count in segments
        if kind == "settled"
    ]
    synopses = list(map(decode_synopsis, files))
    if streamed := [each for each in segments if each.kind != "settled"]:
        shared = _plan_stream(schema, streamed[0], row_count, host_count, draw_seed(), settings)
        fit_delta = partial(fit_synopsis, schema, planning.create_delta_plan(shared.plan, host_count, settings))
        level = policy.choose_sample_level(schema, shared, row_count, settings)
        for kind in dict.fromkeys(each.kind for each in streamed):
            hosts = [read for each in streamed if each.kind == kind for read in each.hosts]
            seeds = [draw_seed() for _ in hosts]
            synopsis = merge_synopses(map_hosts(lambda read, own: fit_delta(read(), level, own), hosts, seeds))
            if kind == "window":
                reports = map_hosts(lambda read: fit_synopsis(schema, shared.plan, read()), hosts)
                synopsis = attach_sample(merge_synopses(reports, shared.plan.stratum_sets), synopsis)
            own_precision = LOSSLESS if kind == "delta" else precision
            files.append(encode_synopsis(synopsis, own_precision, draw_seed(), shared.reference))
            synopses.append(decode_synopsis(files[-1], shared.reference))
    return OfflineModels(schema, synopses, sum(map(len, files)))


def _read_rows(generator: RowGenerator, start: int, stop: int) -> Iterator[pa.Table]:
    for first_row in range(start, stop, _CHUNK_ROW_COUNT):
        yield generator.generate_batch(first_row, min(_CHUNK_ROW_COUNT, stop - first_row))


def build_models(
    generator: RowGenerator, state: ModelState, thread_count: int, settings: FittingSettings = DEFAULT_SETTINGS
) -> OfflineModels:
    """Sums add exactly and each row is sampled independently, so the placement of the rows has no effect."""
    start, segments = 0, []
    for kind, share in _SEGMENT_ENDS[state.name]:
        stop = int(share * generator.total_row_count)
        edges = np.linspace(start, stop, thread_count + 1).astype(np.int64).tolist()
        segments.append(
            ModelRows(kind, [partial(_read_rows, generator, *pair) for pair in pairwise(edges)], stop - start)
        )
        start = stop
    with ThreadPoolExecutor(thread_count) as pool:
        seed = generator.seed << 32 | state.sample_seed
        return fit_segments(generator.schema, segments, state.host_count, seed, settings, pool.map)
