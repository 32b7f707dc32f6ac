"""The first message of a host: a uniform sample, the row count of every key, and the dependencies among categories."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import combinations, permutations

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.simd.lanes import compile_kernel
from draftmark.schema import TableSchema
from draftmark.storage_types import StorageType

MAX_CATEGORY_SIZE = 65_536  # Of a text column that is not a group column.


@dataclass
class Summary:
    """Codes index `dictionaries`, which are in descending frequency and list NULL as a value."""

    row_count: int
    sample: pa.Table
    dictionaries: dict[str, pa.Array]
    counts: dict[str, np.ndarray]
    pairs: dict[tuple[str, str], np.ndarray]  # [(first code, second code, row count), pair], in the order of the codes.
    dependencies: dict[tuple[str, str], np.ndarray]  # The second column's code for each code of the first.
    nullable_columns: set[str]


def encode_category(values: pa.ChunkedArray, dictionary: pa.Array) -> np.ndarray:
    """Return the index in `dictionary` of each of `values`."""
    parts = [np.empty(0, np.int32)]
    for chunk in values.chunks:
        if pa.types.is_dictionary(chunk.type):
            entries = pa.concat_arrays([chunk.dictionary, pa.nulls(1, dictionary.type)])
            codes = pc.index_in(entries, dictionary).fill_null(0).to_numpy()
            parts.append(codes[chunk.indices.fill_null(len(entries) - 1).to_numpy()])
        else:
            parts.append(pc.index_in(chunk, dictionary).to_numpy())
    return np.concatenate(parts)


def summarize_rows(schema: TableSchema, rows: pa.Table, sample_rate: float, seed: int) -> Summary:
    dictionaries, counts, codes = {}, {}, {}
    for column in schema.columns:
        name = column.name
        if column.storage_type is StorageType.TEXT or name in schema.group_columns:
            values, value_counts = rows[name].combine_chunks().value_counts().flatten()
            if len(values) <= MAX_CATEGORY_SIZE or name in schema.group_columns:
                values = values.dictionary_decode() if pa.types.is_dictionary(values.type) else values
                dictionaries[name], counts[name] = _sort_by_frequency(values, value_counts.to_numpy())
                codes[name] = encode_category(rows[name], dictionaries[name])
    pairs = {(a, b): _count_pairs(codes[a], codes[b]) for a, b in combinations(schema.group_columns, 2)}
    mappings = {(a, b): _find_mapping(codes[a], codes[b], len(counts[a])) for a, b in permutations(codes, 2)}
    is_sampled = np.random.default_rng(seed).random(len(rows)) < sample_rate
    names = [item.name for item in schema.columns if item.storage_type is not StorageType.TEXT or item.name in codes]
    return Summary(
        len(rows),
        rows.select(names).filter(is_sampled),
        dictionaries,
        counts,
        pairs,
        {names: mapping for names, mapping in mappings.items() if len(mapping)},
        {name for name in rows.column_names if rows[name].null_count},
    )


def merge_summaries(summaries: Sequence[Summary]) -> Summary:
    """Return the summary of all the rows, with its sample in random order."""
    dictionaries, counts, recodings = {}, {}, {}
    for name in summaries[0].dictionaries:
        if all(name in summary.dictionaries for summary in summaries):
            values = pa.chunked_array([summary.dictionaries[name] for summary in summaries])
            value_counts = [summary.counts[name] for summary in summaries]
            dictionaries[name], counts[name] = _sort_by_frequency(values.combine_chunks(), np.hstack(value_counts))
            stops = np.cumsum([len(item) for item in value_counts])
            recodings[name] = np.split(encode_category(values, dictionaries[name]), stops[:-1])

    def recode_column(name: str, codes: list[np.ndarray]) -> np.ndarray:
        return np.concatenate([recoding[item] for recoding, item in zip(recodings[name], codes, strict=True)])

    pairs, dependencies = {}, {}
    for a, b in summaries[0].pairs:
        first, second, pair_counts = ([summary.pairs[a, b][index] for summary in summaries] for index in range(3))
        pairs[a, b] = _count_pairs(recode_column(a, first), recode_column(b, second), np.concatenate(pair_counts))
    for a, b in summaries[0].dependencies:
        if all((a, b) in summary.dependencies for summary in summaries):
            targets = recode_column(b, [summary.dependencies[a, b] for summary in summaries])
            if len(mapping := _find_mapping(np.concatenate(recodings[a]), targets, len(counts[a]))):
                dependencies[a, b] = mapping
    sample = pa.concat_tables([summary.sample for summary in summaries], promote_options="default").combine_chunks()
    return Summary(
        sum(summary.row_count for summary in summaries),
        sample.take(np.random.default_rng(0).permutation(len(sample))),
        dictionaries,
        counts,
        pairs,
        dependencies,
        set().union(*(summary.nullable_columns for summary in summaries)),
    )


def _sort_by_frequency(values: pa.Array, counts: np.ndarray) -> tuple[pa.Array, np.ndarray]:
    encoded = values.dictionary_encode(null_encoding="encode")
    totals = np.bincount(encoded.indices.to_numpy(), counts).astype(np.int64)
    order = np.argsort(-totals, kind="stable")
    return encoded.dictionary.take(order), totals[order]


def _count_pairs(first: np.ndarray, second: np.ndarray, counts: np.ndarray | None = None) -> np.ndarray:
    encoded = pa.array(first.astype(np.int64) << 32 | second).dictionary_encode()
    pairs, totals = encoded.dictionary.to_numpy(), np.bincount(encoded.indices.to_numpy(), counts)
    order = np.argsort(pairs)
    return np.array([pairs[order] >> 32, pairs[order] & 0xFFFFFFFF, totals[order]]).astype(np.uint32)


@compile_kernel
def _find_mapping(sources: np.ndarray, targets: np.ndarray, source_count: int) -> np.ndarray:
    """Return the one target of each source code, or an empty array if some code has two."""
    mapping = np.full(source_count, -1, np.int32)
    for index, source in enumerate(sources):
        if mapping[source] != targets[index]:
            if mapping[source] >= 0:
                return mapping[:0]
            mapping[source] = targets[index]
    return mapping
