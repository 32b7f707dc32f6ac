"""The list of tables that a row updates in each tier, and where they lie in the accumulation buffers.

A cell with weights takes whole aligned vectors there, although it is narrower in a piece: overlapping vector stores
would defeat the processor's store forwarding.
"""

from itertools import combinations
from typing import NamedTuple

import numpy as np

from draftmark.model.intrinsics import VECTOR_SIZE
from draftmark.model.tiers import BINS, PAIR, PROBE, TRIPLE, WINDOW, Tiers

# A section holds all the tables of one partition, period by period.
LEVEL, PERIOD_CELLS, CELL_SIZE, BUFFER_START, PIECE_START = range(5)
# A row's index in a table is its period's index + TABLE_START + the sum over three axes of a cell times a stride.
# An axis is partition * feature count + feature.
SECTION, TABLE_START, AXES, STRIDES = 0, 1, 2, 5


class TablePlan(NamedTuple):
    sections: np.ndarray  # [tier, partition, field]; a CELL_SIZE of 1 means counts only
    tables: np.ndarray  # int32 [tier, table, field]: those with weights, then those with counts, then unused ones
    table_stops: np.ndarray  # [tier, (with weights, with counts)]
    buffer_sizes: np.ndarray  # [tier, (with weights, with counts)]


def pad_to_vectors(size: int) -> int:
    return size + -size % VECTOR_SIZE


def build_table_plan(tiers: Tiers) -> TablePlan:
    offsets, tier_count, feature_count = tiers.offsets, len(tiers.offsets), len(tiers.features)
    sections, buffer_sizes = np.zeros((tier_count, PROBE + 1, 5), np.int64), np.zeros((tier_count, 2), np.int64)
    parts, tier = [], np.arange(tier_count)
    for partition, dimension, starts, level, weight_count, piece_start in (
        (BINS, 1, tiers.cell_starts[:, BINS], 0, tiers.weight_count, 0),
        (
            WINDOW,
            1,
            tiers.cell_starts[:, WINDOW],
            offsets["window_level"],
            tiers.weight_count,
            offsets["piece_windows"],
        ),
        (PAIR, 2, tiers.pair_starts, offsets["pair_level"], offsets["pair_weights"], offsets["piece_pairs"]),
        (TRIPLE, 3, tiers.triple_starts, offsets["triple_level"], offsets["triple_weights"], offsets["piece_triples"]),
        (PROBE, 1, tiers.cell_starts[:, PROBE], offsets["bucket_level"], 1, offsets["piece_probes"]),
    ):
        has_counts = (np.broadcast_to(weight_count, tier_count) == 1).astype(np.int64)
        cell_size = np.where(has_counts, 1, pad_to_vectors(tiers.weight_count))
        for field, value in enumerate((level, starts[:, -1], cell_size, buffer_sizes[tier, has_counts], piece_start)):
            sections[:, partition, field] = value
        buffer_sizes[tier, has_counts] += (starts[:, -1] << level) * cell_size

        table_count = starts.shape[1] - 1
        members = list(combinations(range(feature_count * (table_count > 0)), dimension))
        features = np.array(members, np.int64).reshape(table_count, dimension)
        tables = np.zeros((tier_count, table_count, STRIDES + 3), np.int32)
        tables[:, :, SECTION] = partition
        tables[:, :, TABLE_START] = starts[:, :-1] * cell_size[:, None]
        tables[:, :, AXES : AXES + dimension] = partition * feature_count + features
        stride, cell_counts = cell_size[:, None], np.diff(tiers.cell_starts[:, partition])
        for axis in reversed(range(dimension)):
            tables[:, :, STRIDES + axis] = stride
            stride = stride * cell_counts[:, features[:, axis]]
        parts.append(tables)
    tables = np.concatenate(parts, 1)
    ranks = np.where(sections[:, :, PERIOD_CELLS] == 0, 2, sections[:, :, CELL_SIZE] == 1)[:, tables[0, :, SECTION]]
    table_stops = np.stack([(ranks < 1).sum(1), (ranks < 2).sum(1)], 1)
    ordered_tables = np.ascontiguousarray(tables[tier[:, None], ranks.argsort(1, kind="stable")])
    return TablePlan(sections, ordered_tables, table_stops, buffer_sizes)
