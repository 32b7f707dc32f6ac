"""The first message of a host: a uniform sample, the row count of every key, and the dependencies among categories."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import combinations, permutations

import numpy as np
import pyarrow as pa

from draftmark.model.batches import Batch, iterate_batches
from draftmark.model.format.model import count_bytes
from draftmark.model.simd.lanes import compile_kernel
from draftmark.model.training.categories import (
    Category,
    append_category,
    create_category,
    encode_hashes,
    hash_texts,
    split_dictionary,
)
from draftmark.model.training.sizing import WindowLimits
from draftmark.schema import TableSchema
from draftmark.storage_types import StorageType

MAX_OTHER_FAMILY_SIZE = 8192  # A larger category has keys only if it is a group column.

_MIN_PENDING_BYTES = 64 << 20
_MIN_LISTED_SHARE, _MIN_LISTED_ROW_COUNT = 1 / 2048, 20  # Of a value in the final dictionary, if that is truncated.


@dataclass
class Summary:
    """Codes index the values of `categories`."""

    row_count: int
    sample_columns: dict[str, pa.Array]  # With int32 codes for categories.
    categories: dict[str, Category]
    # [(first code, second code, row count), pair], in the order of the codes. Absent if there are too many pairs.
    pairs: dict[tuple[str, str], np.ndarray]
    dependencies: dict[tuple[str, str], np.ndarray]  # The second column's code for each code of the first.
    nullable_columns: set[str]
    # Of the sampled texts of truncated categories. A value that these rows do not list may be frequent in others.
    sample_hashes: dict[str, np.ndarray] = field(default_factory=dict)

    @property
    def dictionaries(self) -> dict[str, pa.Array]:
        return {name: category.values for name, category in self.categories.items()}

    @property
    def sample(self) -> pa.RecordBatch:
        decoded = {
            name: pa.DictionaryArray.from_arrays(self.sample_columns[name], category.values, safe=False)
            for name, category in self.categories.items()
        }
        return pa.record_batch(self.sample_columns | decoded)

    @property
    def sample_rate(self) -> float:
        return len(self.sample) / self.row_count

    def shuffle_sample(self, seed: int = 0) -> "Summary":
        return self.select_sample(np.random.default_rng(seed).permutation(len(self.sample)))

    def select_sample(self, indices: np.ndarray) -> "Summary":
        columns = {name: array.take(indices) for name, array in self.sample_columns.items()}
        hashes = {name: array.take(indices) for name, array in self.sample_hashes.items()}
        return replace(self, sample_columns=columns, sample_hashes=hashes)

    def hash_sampled_texts(self, name: str) -> np.ndarray:
        if name in self.sample_hashes:
            return self.sample_hashes[name]
        return hash_texts(self.categories[name].values).take(self.sample_columns[name].to_numpy())


class SummaryMerger:
    """Merges whenever the pending summaries outweigh the merged one, which bounds both memory and copying."""

    def __init__(self, schema: TableSchema, limits: WindowLimits) -> None:
        self._schema, self._limits = schema, limits
        self._summaries: list[Summary] = []
        self._free_bytes = _MIN_PENDING_BYTES

    def add_summary(self, summary: Summary) -> None:
        self._summaries.append(summary)
        self._free_bytes -= count_bytes([summary.categories, summary.pairs, summary.dependencies])
        if self._free_bytes < 0:
            merged = self.finish()
            self._summaries, self._free_bytes = [merged], max(count_bytes(merged.categories), _MIN_PENDING_BYTES)

    def finish(self, is_final: bool = False) -> Summary:
        """Return the summary of all the rows. If it `is_final`, truncated categories list only their heavy values."""
        summaries, self._summaries = self._summaries, []
        if len(summaries) == 1 and not is_final:
            return summaries[0]
        return _merge_summaries(self._schema, self._limits, summaries, is_final)


def summarize_rows(schema: TableSchema, limits: WindowLimits, chunks: Iterable[pa.Table], seed: int) -> Summary:
    merger, random = SummaryMerger(schema, limits), np.random.default_rng(seed)
    for batch in iterate_batches(schema, chunks):
        merger.add_summary(_summarize_batch(batch, limits, random))
    return merger.finish()


def _get_dictionary_limit(schema: TableSchema, limits: WindowLimits, name: str) -> int | None:
    return None if name in schema.group_columns else limits.max_dictionary_bytes


def _summarize_batch(batch: Batch, limits: WindowLimits, random: np.random.Generator) -> Summary:
    schema, categories, codes = batch.schema, {}, {}
    for column in schema.columns:
        if column.storage_type is StorageType.TEXT or column.name in schema.group_columns:
            entries, indices = split_dictionary(batch.arrays[column.name])
            counts = np.bincount(indices, minlength=len(entries))
            max_bytes = _get_dictionary_limit(schema, limits, column.name)
            categories[column.name], entry_codes = create_category(entries, counts, max_bytes, is_truncated=False)
            codes[column.name] = entry_codes.take(indices)
    pairs = {(a, b): _count_pairs(codes[a], codes[b]) for a, b in combinations(schema.group_columns, 2)}
    mappings = {
        (a, b): _find_mapping(codes[a], codes[b], len(categories[a].values))
        for a, b in permutations(categories, 2)
        if _can_determine(schema, categories, a, b)
    }
    sample_size = random.binomial(batch.row_count, limits.sample_rate)
    sampled = np.sort(random.choice(batch.row_count, sample_size, replace=False, shuffle=False))
    return Summary(
        batch.row_count,
        {
            name: pa.array(codes[name][sampled]) if name in codes else array.take(sampled)
            for name, array in batch.arrays.items()
        },
        categories,
        {names: counts for names, counts in pairs.items() if counts.shape[1] <= limits.max_pair_count},
        {names: mapping for names, mapping in mappings.items() if len(mapping)},
        {name for name, array in batch.arrays.items() if array.null_count},
        {name: hash_texts(batch.arrays[name].take(sampled)) for name in categories if categories[name].is_truncated},
    )


def _can_determine(schema: TableSchema, categories: dict[str, Category], source: str, target: str) -> bool:
    """Return whether a dependency of `target` on `source` is possible, and of use to a family of keys."""
    size = len(categories[source].values)
    is_complete = not (categories[source].is_truncated or categories[target].is_truncated)
    has_keys = source in schema.group_columns or size <= MAX_OTHER_FAMILY_SIZE
    return is_complete and has_keys and size >= len(categories[target].values)


def _merge_summaries(
    schema: TableSchema, limits: WindowLimits, summaries: Sequence[Summary], is_final: bool
) -> Summary:
    row_count, categories, recodings = sum(summary.row_count for summary in summaries), {}, {}
    for name in summaries[0].categories:
        values, counts, truncations = zip(*(summary.categories[name] for summary in summaries), strict=True)
        categories[name], codes = create_category(
            pa.concat_arrays(values),
            np.concatenate(counts),
            _get_dictionary_limit(schema, limits, name),
            any(truncations),
            max(_MIN_LISTED_SHARE * row_count, _MIN_LISTED_ROW_COUNT) if is_final else 2,
        )
        recodings[name] = np.split(codes, np.cumsum([*map(len, counts)])[:-1])
    return _join_summaries(schema, limits, summaries, categories, recodings)


def append_summary(
    schema: TableSchema, limits: WindowLimits, base: Summary, added: Summary, max_sample_size: int
) -> Summary:
    """Return the summary of both, in which `base` keeps its codes. All three samples are in random order."""
    categories, recodings, summaries = {}, {}, [base, added]
    for name, category in base.categories.items():
        max_bytes = _get_dictionary_limit(schema, limits, name)
        categories[name], codes = append_category(category, added.categories[name], max_bytes)
        recodings[name] = np.split(codes, [len(category.counts)])
    rate = min(max_sample_size / (base.row_count + added.row_count), *(each.sample_rate for each in summaries))
    summaries = [each.select_sample(np.arange(round(rate * each.row_count))) for each in summaries]
    summary = _join_summaries(schema, limits, summaries, categories, recodings)
    return summary.shuffle_sample(seed=summary.row_count)


def _join_summaries(
    schema: TableSchema,
    limits: WindowLimits,
    summaries: Sequence[Summary],
    categories: dict[str, Category],
    recodings: dict[str, list[np.ndarray]],
) -> Summary:
    """`recodings` maps the codes of each of `summaries` to those of `categories`."""

    def recode_column(name: str, codes: Iterable[np.ndarray]) -> np.ndarray:
        return np.concatenate([recoding.take(item) for recoding, item in zip(recodings[name], codes, strict=True)])

    pairs, dependencies, sample_columns, hashes = {}, {}, {}, {}
    for a, b in summaries[0].pairs:
        if all((a, b) in summary.pairs for summary in summaries):
            first, second, pair_counts = zip(*(summary.pairs[a, b] for summary in summaries), strict=True)
            merged = _count_pairs(recode_column(a, first), recode_column(b, second), np.concatenate(pair_counts))
            if merged.shape[1] <= limits.max_pair_count:
                pairs[a, b] = merged
    for a, b in summaries[0].dependencies:
        if _can_determine(schema, categories, a, b) and all((a, b) in summary.dependencies for summary in summaries):
            targets = recode_column(b, (summary.dependencies[a, b] for summary in summaries))
            if len(mapping := _find_mapping(np.concatenate(recodings[a]), targets, len(categories[a].values))):
                dependencies[a, b] = mapping
    for name in summaries[0].sample_columns:
        arrays = [summary.sample_columns[name] for summary in summaries]
        if name in categories and categories[name].is_truncated:
            hashes[name] = np.concatenate([summary.hash_sampled_texts(name) for summary in summaries])
            sample_columns[name] = pa.array(encode_hashes(hashes[name], categories[name]))
        elif name in categories:
            sample_columns[name] = pa.array(recode_column(name, (array.to_numpy() for array in arrays)))
        else:
            sample_columns[name] = pa.concat_arrays(arrays)
    nullable_columns = set().union(*(summary.nullable_columns for summary in summaries))
    row_count = sum(summary.row_count for summary in summaries)
    return Summary(row_count, sample_columns, categories, pairs, dependencies, nullable_columns, hashes)


def _count_pairs(first: np.ndarray, second: np.ndarray, counts: np.ndarray | None = None) -> np.ndarray:
    """Return an item of `Summary.pairs`. Without `counts`, each pair of codes is one row."""
    size = int(second.max()) + 1
    ids = first.astype(np.int32 if (int(first.max()) + 1) * size < 2**31 else np.int64) * size + second
    if counts is None:
        ids.sort()
    else:
        order = np.argsort(ids)
        ids, counts = ids[order], counts[order]
    starts = np.append(0, 1 + np.flatnonzero(ids[1:] != ids[:-1]))
    totals = np.diff(starts, append=len(ids)) if counts is None else np.add.reduceat(counts, starts)
    return np.array([*np.divmod(ids[starts], size), totals], np.int64)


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
