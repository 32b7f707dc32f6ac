"""The byte budget of a window, and its division among the keys."""

import numpy as np

from draftmark.model.tiers import COUNT_TIER, FIRST_SHAPED_TIER, TOTALS_TIER, Tiers

_MIN_BUDGET_BYTES = 256 << 10
# A settled model takes _REFERENCE_SHARE of _REFERENCE_RAW_BYTES, and grows with the square root of the raw bytes.
_REFERENCE_RAW_BYTES = 64e9
_REFERENCE_SHARE = 0.0095
_MAX_SETTLED_SHARE = 0.08
_MAX_BACKGROUND_SHARE = 0.0125

# A key's allowance grows as this power of its row count.
_ALLOWANCE_EXPONENT = 0.6
_COMBINATION_ALLOWANCE = 0.25
_MAX_RECORD_SHARE = 0.25
# The uncompressed pieces of one key, over all shards, relative to its raw bytes.
_MAX_PIECE_SHARE = 1.0
_KEY_OVERHEAD_BYTES = 24


def compute_budget_bytes(raw_bytes: int, is_settled: bool) -> float:
    share = _REFERENCE_SHARE * (_REFERENCE_RAW_BYTES / max(raw_bytes, 1)) ** 0.5
    return max(_MIN_BUDGET_BYTES, raw_bytes * min(share, _MAX_SETTLED_SHARE if is_settled else _MAX_BACKGROUND_SHARE))


def assign_tiers(
    tiers: Tiers,
    row_counts: np.ndarray,
    piece_counts: np.ndarray,
    first_combination: int,
    raw_row_bytes: int,
    budget_bytes: float,
) -> np.ndarray:
    """Return each key's tier: the finest within its allowance, with allowances scaled to fill `budget_bytes`.

    The whole table always gets a shape, and each value of a group column its exact totals, even past the budget.
    """
    record_bytes = np.maximum.accumulate(tiers.offsets["record_bytes"])
    piece_bytes = np.maximum.accumulate(8 * tiers.offsets["piece_total_count"] + 4 * tiers.offsets["piece_table_count"])
    raw_bytes = row_counts * float(raw_row_bytes)
    lowest = np.where(np.arange(len(row_counts)) < first_combination, TOTALS_TIER, COUNT_TIER)
    lowest[0] = FIRST_SHAPED_TIER
    highest = np.minimum(
        np.searchsorted(record_bytes, raw_bytes * _MAX_RECORD_SHARE, "right"),
        np.searchsorted(piece_bytes, raw_bytes * _MAX_PIECE_SHARE / np.maximum(piece_counts, 1), "right"),
    )
    highest = np.maximum(highest - 1, np.maximum(lowest, TOTALS_TIER))
    allowances = row_counts**_ALLOWANCE_EXPONENT
    allowances[first_combination:] *= _COMBINATION_ALLOWANCE
    allowances[0] *= 8  # Totals and time series, a third of all queries, read only this key.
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
