"""The byte budget of a window, and its division among the keys."""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_kernel
from draftmark.model.tiers import BINS, COUNT_TIER, FIRST_SHAPED_TIER, PROBE, TOTALS_TIER, WINDOW, Tiers

_MIN_BUDGET_BYTES = 256 << 10
MAX_WINDOW_BYTES = 1_500_000_000  # It bounds the merger's memory and the size of a piece, whatever the row count.
# (Raw bytes, a settled model's share of them.) Outside this range, a model grows with the square root of the raw bytes.
_SETTLED_SHARES = ((64e9, 0.0095), (320e9, 0.00295))
_MAX_SETTLED_SHARE = 0.08
_MAX_BACKGROUND_SHARE = 0.015
_SMALL_BACKGROUND_BYTES = 12e6  # Below this size, a background window gets as much as a settled one.

# A key's allowance grows as this power of its row count.
_ALLOWANCE_EXPONENT = 0.7
_COMBINATION_ALLOWANCE = 0.25
_MAX_RECORD_SHARE = 0.25
# The uncompressed pieces of one key, over all shards, relative to its raw bytes.
_SETTLED_PIECE_SHARE = 0.5
_BACKGROUND_PIECE_SHARE = 0.15
# Small keys hold few of the rows, so their pieces may take a larger share, up to this size. Otherwise a carrier that is
# spread over many pieces would have no shape in the younger windows (journal/host-pieces.md).
_SMALL_KEY_PIECE_SHARE = 1.0
_SMALL_KEY_PIECE_BYTES = 1e6
# The whole table is on every shard, so past this size its pieces get only a quarter of that share.
_SMALL_PIECES_BYTES = 32e6
_MIN_SHAPE_SHARE = 0.25
_KEY_OVERHEAD_BYTES = 24
_SIZE_CLASSES_PER_DOUBLING = 4


class PieceSizes(NamedTuple):
    """The keys that one piece holds, and its rows of each."""

    keys: np.ndarray
    row_counts: np.ndarray


def compute_budget_bytes(raw_bytes: float, is_settled: bool) -> float:
    (low_bytes, low_share), (high_bytes, high_share) = _SETTLED_SHARES
    reference_bytes = min(max(raw_bytes, low_bytes), high_bytes)
    share = low_share * (high_share / low_share) ** math.log(reference_bytes / low_bytes, high_bytes / low_bytes)
    share *= (reference_bytes / max(raw_bytes, 1)) ** 0.5
    budget_bytes = min(raw_bytes * min(share, _MAX_SETTLED_SHARE), MAX_WINDOW_BYTES)
    if not is_settled:
        budget_bytes = min(budget_bytes, max(raw_bytes * _MAX_BACKGROUND_SHARE, _SMALL_BACKGROUND_BYTES))
    return max(_MIN_BUDGET_BYTES, budget_bytes)


def _estimate_piece_bytes(tiers: Tiers, row_counts: np.ndarray) -> np.ndarray:
    """Return the uncompressed bytes [tier, row count] of the cells that a piece's rows fill. The others cost little."""
    offsets, feature_count, cell_counts = tiers.offsets, len(tiers.features), tiers.cell_starts[:, :, -1]
    pair_count, triple_count = tiers.pair_starts.shape[1] - 1, tiers.triple_starts.shape[1] - 1
    product_count = offsets["piece_windows"] - offsets["piece_products"]
    sections = (  # (bytes, cells, cells that one row updates)
        (8 * offsets["piece_total_count"], 1 << offsets["bucket_level"], 1),
        (4 * offsets["piece_probes"], cell_counts[:, BINS], feature_count),
        (
            4 * (offsets["piece_products"] - offsets["piece_probes"]),
            cell_counts[:, PROBE] << offsets["bucket_level"],
            feature_count,
        ),
        (4 * product_count, product_count, pair_count),
        (
            2 * (offsets["piece_pairs"] - offsets["piece_windows"]),
            cell_counts[:, WINDOW] << offsets["window_level"],
            feature_count,
        ),
        (
            2 * (offsets["piece_triples"] - offsets["piece_pairs"]),
            tiers.pair_starts[:, -1] << offsets["pair_level"],
            pair_count,
        ),
        (
            2 * (offsets["piece_table_count"] - offsets["piece_triples"]),
            tiers.triple_starts[:, -1] << offsets["triple_level"],
            triple_count,
        ),
    )
    sizes = np.zeros((len(offsets), len(row_counts)))
    for size_bytes, cell_count, update_count in sections:
        sizes -= size_bytes[:, None] * np.expm1(np.outer(-update_count / np.maximum(cell_count, 1), row_counts))
    return np.maximum.accumulate(sizes)


@compile_kernel
def _add_piece_bytes(class_bytes: np.ndarray, keys: np.ndarray, size_classes: np.ndarray, sums: np.ndarray) -> None:
    for index, key in enumerate(keys):
        for tier in range(sums.shape[1]):
            sums[key, tier] += class_bytes[size_classes[index], tier]


def _find_affordable_tiers(tiers: Tiers, pieces: Iterable[PieceSizes], allowances: np.ndarray) -> np.ndarray:
    """Return each key's finest tier whose pieces together stay within its allowance."""
    class_row_counts = 2 ** (np.arange(64 * _SIZE_CLASSES_PER_DOUBLING) / _SIZE_CLASSES_PER_DOUBLING)
    class_bytes = np.ascontiguousarray(_estimate_piece_bytes(tiers, class_row_counts).T)
    sums = np.zeros((len(allowances), len(tiers.offsets)))
    for keys, row_counts in pieces:
        size_classes = np.rint(np.log2(np.maximum(row_counts, 1)) * _SIZE_CLASSES_PER_DOUBLING).astype(np.int64)
        _add_piece_bytes(class_bytes, keys, size_classes, sums)
    return (sums[:, 1:] <= allowances[:, None]).sum(1)


def assign_tiers(
    tiers: Tiers,
    row_counts: np.ndarray,
    pieces: Iterable[PieceSizes],
    first_combination: int,
    raw_row_bytes: int,
    is_settled: bool,
    max_bytes: float,
) -> np.ndarray:
    """Return each key's tier: the finest within its allowance, with allowances scaled to fill the budget.

    The whole table always gets a shape, and each value of a group column its exact totals, even past the budget.
    """
    record_bytes = np.maximum.accumulate(tiers.offsets["record_bytes"])
    raw_bytes = row_counts * float(raw_row_bytes)
    lowest = np.where(np.arange(len(row_counts)) < first_combination, TOTALS_TIER, COUNT_TIER)
    lowest[0] = FIRST_SHAPED_TIER
    piece_allowances = raw_bytes * (_SETTLED_PIECE_SHARE if is_settled else _BACKGROUND_PIECE_SHARE)
    small_key_allowances = np.minimum(raw_bytes * _SMALL_KEY_PIECE_SHARE, _SMALL_KEY_PIECE_BYTES)
    piece_allowances[1:first_combination] = np.maximum(piece_allowances, small_key_allowances)[1:first_combination]
    piece_allowances[0] = max(piece_allowances[0] / 4, min(piece_allowances[0], _SMALL_PIECES_BYTES))
    highest = np.minimum(
        np.searchsorted(record_bytes, raw_bytes * _MAX_RECORD_SHARE, "right") - 1,
        _find_affordable_tiers(tiers, pieces, piece_allowances),
    )
    highest = np.maximum(highest, np.maximum(lowest, TOTALS_TIER))
    allowances = row_counts**_ALLOWANCE_EXPONENT
    allowances[first_combination:] *= _COMBINATION_ALLOWANCE
    allowances[0] *= 8  # Totals and time series, a third of all queries, read only this key.
    budget_bytes = min(compute_budget_bytes(raw_bytes[0], is_settled), max_bytes)
    available_bytes = max(budget_bytes - _KEY_OVERHEAD_BYTES * len(row_counts), budget_bytes / 2)
    lowest_bytes = record_bytes[lowest].sum()
    # However many keys need totals, the largest ones keep their shapes.
    available_bytes = max(available_bytes + lowest_bytes / 2, lowest_bytes + _MIN_SHAPE_SHARE * budget_bytes)
    key_tiers, low, high = lowest, -50.0, 30.0
    for _ in range(17):
        exponent = (low + high) / 2
        candidate = np.clip(np.searchsorted(record_bytes, allowances * 2**exponent, "right") - 1, lowest, highest)
        if record_bytes[candidate].sum() <= available_bytes:
            key_tiers, low = candidate, exponent
        else:
            high = exponent
    return key_tiers.astype(np.uint8)
