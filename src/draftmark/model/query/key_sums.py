"""The exact totals of sampled point models by key, and the sums of all their points, which calibrate estimates."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from draftmark.model.dictionaries import CodeMap
from draftmark.model.jit import compile_hot_kernel
from draftmark.model.point_model import PointModel
from draftmark.model.query.point_scan import FIELD_COUNT, PRODUCTS, SAMPLED, SQUARES, TOTAL, sum_points_by_key
from draftmark.model.query.point_words import SLOT, describe_slot
from draftmark.model.simd.lanes import allocate_aligned
from draftmark.model.simd.point_vectors import view_array
from draftmark.model.simd.pointers import add_tuple
from draftmark.model.weights import ZERO_WEIGHT

# Of weights times the keys of one family: 16 MB. Past it, queries sum the points of the keys that they select.
MAX_KEY_SUM_COUNT = 500_000

# One family of one model. `keys` is the address of the int32 key of each shared code, or -1. `sums` is that of
# [weight, key, field], or if `field_count` is 1, of only the totals. The family's keys start at `first_key`.
KEY_SOURCE = np.dtype(
    [(name, "i8") for name in ("keys", "code_count", "sums", "first_key", "key_count", "field_count")]
)

TABLE_CODES = np.zeros(1, np.int32)  # The family of the whole table has one code, and one key.


class KeySums(NamedTuple):
    sources: np.ndarray  # KEY_SOURCE [family]: the table, then each group column.
    arrays: list[np.ndarray]  # Those that `sources` point to.


def describe_keys(keys: np.ndarray, sums: np.ndarray, first_key: int = 0) -> tuple[int, ...]:
    """Return a KEY_SOURCE."""
    field_count = FIELD_COUNT if sums.ndim == 3 else 1
    return keys.ctypes.data, len(keys), sums.ctypes.data, first_key, sums.shape[1], field_count


def describe_totals(model: PointModel, code_maps: Sequence[CodeMap]) -> np.ndarray:
    """Return the KEY_SOURCE of each family's totals. `code_maps` are those of the group columns."""
    all_keys = [TABLE_CODES, *(each.indices for each in code_maps)]
    pairs = zip(all_keys, model.keys.family_starts, strict=False)
    return np.array([describe_keys(keys, model.totals, first_key) for keys, first_key in pairs], KEY_SOURCE)


def sum_model_keys(model: PointModel, source: np.ndarray, code_maps: Sequence[CodeMap]) -> KeySums:
    """A family with too many keys keeps only its totals. The others are in the order of their shared codes."""
    starts, all_keys, first_keys, columns = model.keys.family_starts, {0: TABLE_CODES}, [0, 1], [TABLE_CODES]
    point_keys = np.empty((len(code_maps), len(model.multiplicities)), np.int32)
    for family, code_map in enumerate(code_maps, 1):
        if len(code_map.codes) * len(model.weights) <= MAX_KEY_SUM_COUNT:
            keys, is_present = code_map.indices.copy(), code_map.indices >= 0
            columns.append(keys[is_present] + starts[family])
            keys[is_present] = np.arange(len(code_map.codes))
            new_keys = keys.take(code_map.codes) + first_keys[-1]
            point_keys[len(all_keys) - 1] = new_keys.take(model.point_keys[family - 1] - starts[family])
            all_keys[family] = keys
            first_keys.append(first_keys[-1] + len(new_keys))
    sums = allocate_aligned((len(model.weights), first_keys[-1], FIELD_COUNT))
    slots = np.array([describe_slot(model.schema, weight) for weight in model.weights.weights], SLOT)
    sum_points_by_key(source, point_keys[: len(all_keys) - 1], slots, sums)
    sums[:, :, TOTAL] = model.totals.take(np.concatenate(columns), 1)
    sources = describe_totals(model, code_maps)
    for (family, keys), first_key in zip(all_keys.items(), first_keys, strict=False):
        sources[family] = describe_keys(keys, sums, first_key)
    return KeySums(sources, [sums, *all_keys.values()])


@compile_hot_kernel
def add_key_sums(
    sources: np.ndarray,
    weights: np.ndarray,
    scales: np.ndarray,
    codes: np.ndarray,
    indices: np.ndarray,
    strata: np.ndarray,
) -> None:
    """Add the sums of each of the shared `codes` to strata[its item of `indices`, slot, field].

    `sources` are KEY_SOURCE. `weights[source, slot]` are indices of their weights, which are multiplied by `scales`.
    """
    for member in range(len(sources)):
        source, field_count = sources[member], sources[member]["field_count"]
        keys = view_array(source["keys"], (source["code_count"],), np.int32)
        for slot, scale in enumerate(scales):
            if weights[member, slot] == ZERO_WEIGHT:
                continue
            address = source["sums"] + 8 * field_count * (
                weights[member, slot] * source["key_count"] + source["first_key"]
            )
            sums = view_array(address, (source["key_count"], field_count), np.float64)
            for position in range(len(codes)):
                key = keys[np.uint32(codes[position])] if codes[position] < len(keys) else -1
                if key < 0:
                    continue
                item, offset = sums[np.uint32(key)], (indices[position] * len(scales) + slot) * FIELD_COUNT
                if field_count == 1:
                    add_tuple(strata, offset + TOTAL, (scale * item[0],))
                else:
                    squares = scale * scale * item[SQUARES]
                    add_tuple(
                        strata, offset, (scale * item[SAMPLED], squares, scale * item[PRODUCTS], scale * item[TOTAL])
                    )
