"""The byte budget of a window, and its division among the keys."""

import numpy as np

from draftmark.model.tiers import COUNT_TIER, FIRST_SHAPED_TIER, TOTALS_TIER, Tiers

_MIN_BUDGET_BYTES = 256 << 10
# A settled model takes _REFERENCE_SHARE of _REFERENCE_RAW_BYTES, and grows with the square root of the raw bytes.
_REFERENCE_RAW_BYTES = 64e9
_REFERENCE_SHARE = 0.0095
_MAX_SETTLED_SHARE = 0.08
_MAX_BACKGROUND_SHARE = 0.02
_SMALL_BACKGROUND_BYTES = 12e6  # Below this size, a background window gets as much as a settled one.

# A key's allowance grows as this power of its row count.
_ALLOWANCE_EXPONENT = 0.7
_COMBINATION_ALLOWANCE = 0.25
_MAX_RECORD_SHARE = 0.25
# The uncompressed pieces of one key, over all shards, relative to its raw bytes.
_SETTLED_PIECE_SHARE = 0.5
_BACKGROUND_PIECE_SHARE = 0.15
# The whole table is on every shard, so past this size its pieces get only a quarter of that share.
_SMALL_PIECES_BYTES = 32e6
_KEY_OVERHEAD_BYTES = 24


def compute_budget_bytes(raw_bytes: float, is_settled: bool) -> float:
    share = _REFERENCE_SHARE * (_REFERENCE_RAW_BYTES / max(raw_bytes, 1)) ** 0.5
    budget_bytes = raw_bytes * min(share, _MAX_SETTLED_SHARE)
    if not is_settled:
        budget_bytes = min(budget_bytes, max(raw_bytes * _MAX_BACKGROUND_SHARE, _SMALL_BACKGROUND_BYTES))
    return max(_MIN_BUDGET_BYTES, budget_bytes)


def assign_tiers(
    tiers: Tiers,
    row_counts: np.ndarray,
    piece_counts: np.ndarray,
    first_combination: int,
    raw_row_bytes: int,
    is_settled: bool,
) -> np.ndarray:
    """Return each key's tier: the finest within its allowance, with allowances scaled to fill the budget.

    The whole table always gets a shape, and each value of a group column its exact totals, even past the budget.
    """
    offsets = tiers.offsets
    record_bytes = np.maximum.accumulate(offsets["record_bytes"])
    piece_bytes = np.maximum.accumulate(
        8 * offsets["piece_total_count"] + 2 * (offsets["piece_windows"] + offsets["piece_table_count"])
    )
    raw_bytes = row_counts * float(raw_row_bytes)
    lowest = np.where(np.arange(len(row_counts)) < first_combination, TOTALS_TIER, COUNT_TIER)
    lowest[0] = FIRST_SHAPED_TIER
    piece_allowances = raw_bytes * (_SETTLED_PIECE_SHARE if is_settled else _BACKGROUND_PIECE_SHARE)
    piece_allowances[0] = max(piece_allowances[0] / 4, min(piece_allowances[0], _SMALL_PIECES_BYTES))
    highest = np.minimum(
        np.searchsorted(record_bytes, raw_bytes * _MAX_RECORD_SHARE, "right"),
        np.searchsorted(piece_bytes, piece_allowances / np.maximum(piece_counts, 1), "right"),
    )
    highest = np.maximum(highest - 1, np.maximum(lowest, TOTALS_TIER))
    allowances = row_counts**_ALLOWANCE_EXPONENT
    allowances[first_combination:] *= _COMBINATION_ALLOWANCE
    allowances[0] *= 8  # Totals and time series, a third of all queries, read only this key.
    budget_bytes = compute_budget_bytes(raw_bytes[0], is_settled)
    available_bytes = max(budget_bytes - _KEY_OVERHEAD_BYTES * len(row_counts), budget_bytes / 2)
    key_tiers, low, high = lowest, -10.0, 30.0
    for _ in range(16):
        exponent = (low + high) / 2
        candidate = np.clip(np.searchsorted(record_bytes, allowances * 2**exponent, "right") - 1, lowest, highest)
        if record_bytes[candidate].sum() - record_bytes[lowest].sum() / 2 <= available_bytes:
            key_tiers, low = candidate, exponent
        else:
            high = exponent
    return key_tiers.astype(np.uint8)
