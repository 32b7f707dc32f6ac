"""The dictionaries of categories: text columns and group columns."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from draftmark.model.columns import UNLISTED_TEXT

_MAX_COMPLETE_SIZE = 65_536
_MAX_TRUNCATED_SIZE = 8192


class Category(NamedTuple):
    """Values in descending frequency, with NULL as a value. If it is truncated, the counts are approximate."""

    values: pa.Array
    counts: np.ndarray
    is_truncated: bool


def split_dictionary(array: pa.Array) -> tuple[pa.Array, np.ndarray]:
    """Return entries, which may repeat or be unused, and the index of each element of `array` among them."""
    if not isinstance(array, pa.DictionaryArray):
        array = array.dictionary_encode()
    if not array.indices.null_count:
        return array.dictionary, array.indices.to_numpy()
    entries = pa.concat_arrays([array.dictionary, pa.nulls(1, array.dictionary.type)])
    return entries, array.indices.fill_null(len(entries) - 1).to_numpy()


def encode_category(array: pa.Array, dictionary: pa.Array, unlisted_code: int = -1) -> np.ndarray:
    """Return the int32 index in `dictionary` of each element of `array`, or `unlisted_code` if it is absent."""
    entries, indices = split_dictionary(array)
    if entries.equals(dictionary):
        return indices.copy()
    return pc.index_in(entries, dictionary).fill_null(unlisted_code).to_numpy().take(indices)


def hash_texts(array: pa.Array) -> np.ndarray:
    """Return a 64-bit hash of each element of `array`, and 0 for NULL."""
    hashes = (0 if text is None else xxhash.xxh3_64_intdigest(text) for text in array.cast(pa.binary()).to_pylist())
    return np.fromiter(hashes, np.uint64, len(array))


def encode_hashes(hashes: np.ndarray, category: Category) -> np.ndarray:
    """Return the code, in a truncated `category`, of each text that has one of `hashes`."""
    unlisted_code = category.values.index(UNLISTED_TEXT).as_py()
    return encode_category(pa.array(hashes), pa.array(hash_texts(category.values)), unlisted_code)


def create_category(
    entries: pa.Array, counts: np.ndarray, max_bytes: int | None, is_truncated: bool, min_count: float = 2
) -> tuple[Category, np.ndarray]:
    """Return the category of `entries` with the row `counts`, and each entry's code.

    Past `max_bytes`, or if it already `is_truncated`, it lists only NULL and frequent values with `min_count` rows.
    """
    values, counts, codes = _sort_by_frequency(entries, counts)
    if max_bytes is None or not (is_truncated or _is_too_large(values, max_bytes)):
        return Category(values, counts, False), codes
    sizes = pc.binary_length(values[:_MAX_TRUNCATED_SIZE]).fill_null(0).to_numpy().cumsum()
    listed_count = min(np.count_nonzero(sizes <= max_bytes), np.count_nonzero(counts >= min_count))
    is_listed = (np.arange(len(values)) < listed_count) | values.is_null().to_numpy(zero_copy_only=False)
    # The extra row keeps the code of unlisted values, whose rows another host may have.
    entries = pa.concat_arrays([pc.if_else(is_listed, values, UNLISTED_TEXT), pa.array([UNLISTED_TEXT])])
    values, counts, new_codes = _sort_by_frequency(entries, np.append(counts, 1))
    return Category(values, counts, True), new_codes.take(codes, mode="clip")


def append_category(base: Category, added: Category, max_bytes: int | None) -> tuple[Category, np.ndarray]:
    """Return the union, in which the values of `base` keep their codes, and the codes of both categories' values.

    A truncated `base` gains only NULL, since its earlier rows of any other value have the code of unlisted values.
    """
    candidates, unlisted_code = added.values, -1
    if base.is_truncated:
        candidates, unlisted_code = candidates.filter(candidates.is_null()), base.values.index(UNLISTED_TEXT).as_py()
    values = pa.concat_arrays([base.values, candidates.filter(pc.invert(pc.is_in(candidates, base.values)))])
    codes = np.append(np.arange(len(base.values), dtype=np.int32), encode_category(added.values, values, unlisted_code))
    counts = np.bincount(codes, np.append(base.counts, added.counts)).astype(np.int64)
    return Category(values, counts, base.is_truncated or added.is_truncated or _is_too_large(values, max_bytes)), codes


def _is_too_large(values: pa.Array, max_bytes: int | None) -> bool:
    return max_bytes is not None and (len(values) > _MAX_COMPLETE_SIZE or values.nbytes > max_bytes)


def _sort_by_frequency(entries: pa.Array, counts: np.ndarray) -> tuple[pa.Array, np.ndarray, np.ndarray]:
    """Return the distinct `entries` that have rows, their counts, and each entry's index among them."""
    encoded = entries.dictionary_encode(null_encoding="encode")
    indices = encoded.indices.to_numpy()
    totals = np.bincount(indices, counts).astype(np.int64)
    order = np.argsort(-totals, kind="stable")
    ranks = np.empty(len(order), np.int32)
    ranks[order] = np.arange(len(order))
    order = order[: np.count_nonzero(totals)]
    return encoded.dictionary.take(order), totals[order], ranks[indices]
