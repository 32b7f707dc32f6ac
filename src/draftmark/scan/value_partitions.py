"""Counts more distinct values than fit in memory, with one scan for each hash partition of the values."""

import dataclasses
from collections.abc import Awaitable, Callable

import numpy as np
import pyarrow as pa
import xxhash
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Interval, Measure
from draftmark.sql.arrays import convert_to_numpy, find_rows

_SPLIT_FACTOR = 4
_MAX_PARTITION_COUNT = 64

Scan = Callable[[Aggregation], Awaitable[GroupEstimates]]


def _hash_values(values: pa.Array) -> np.ndarray:
    """Return a 32-bit hash of each item, the same on every node. That of a NULL is arbitrary."""
    if pa.types.is_dictionary(values.type):
        return np.append(_hash_values(values.dictionary), np.uint32(0)).take(values.indices.fill_null(0).to_numpy())
    if values.type in (pa.int64(), pa.float64()) or pa.types.is_timestamp(values.type):
        bits = (convert_to_numpy(values) + 0).view(np.uint64)  # Adding 0 turns -0.0 into 0.0.
        return ((bits ^ bits >> 32) * np.uint64(0x9E3779B97F4A7C15) >> 32).astype(np.uint32)
    texts = values.cast(pa.string()).cast(pa.binary()).fill_null(b"").to_pylist()
    return np.fromiter(map(xxhash.xxh32_intdigest, texts), np.uint32, len(texts))


def match_partition(values: pa.Array, index: int, partition_count: int) -> pa.Array:
    """Return the mask of the `values` in partition `index`, which never has NULL."""
    is_match = _hash_values(values) // (2**32 // partition_count) == index
    return pa.array(is_match & values.is_valid().to_numpy(zero_copy_only=False))


async def _count_by_partition(scan: Scan, aggregation: Aggregation, groups: GroupEstimates) -> Interval:
    """`aggregation` has one measure, and the same `groups` in every partition."""
    counts, index, partition_count = np.zeros(groups.group_count, np.int64), 0, _SPLIT_FACTOR
    while index < partition_count:
        try:
            part = await scan(replace(aggregation, value_partition=(index, partition_count)))
        except DraftmarkError as error:
            if error.code is not ErrorCode.LIMIT_EXCEEDED or partition_count >= _MAX_PARTITION_COUNT:
                raise
            # A partition is a range of hashes, so the finer ones can start where the counted ones end.
            index, partition_count = _SPLIT_FACTOR * index, _SPLIT_FACTOR * partition_count
        else:
            keys = [pa.concat_arrays(pair) for pair in zip(groups.keys, part.keys, strict=True)]
            counts[find_rows(keys, groups.group_count, part.group_count)] += part.measures[0].estimate.to_numpy()
            index += 1
    return Interval(*[pa.array(counts)] * 3)


async def scan_in_partitions(scan: Scan, aggregation: Aggregation) -> GroupEstimates:
    """Return the result of `scan`, which must read the same rows each time, also if distinct values exceed a limit."""
    is_distinct = [measure.function == "count_distinct" for measure in aggregation.measures]
    try:
        return await scan(aggregation)
    except DraftmarkError as error:
        if error.code is not ErrorCode.LIMIT_EXCEEDED or not any(is_distinct):
            raise
    others = (Measure("count") if flag else each for each, flag in zip(aggregation.measures, is_distinct, strict=True))
    groups = await scan(replace(aggregation, measures=tuple(others)))
    intervals = [
        await _count_by_partition(scan, replace(aggregation, measures=(measure,)), groups) if flag else interval
        for measure, flag, interval in zip(aggregation.measures, is_distinct, groups.measures, strict=True)
    ]
    return dataclasses.replace(groups, measures=tuple(intervals))
