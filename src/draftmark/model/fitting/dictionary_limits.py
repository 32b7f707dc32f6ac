"""Bounds the dictionaries and pairs of any synopsis. `controller.key_limit` bounds the values of group columns."""

from collections.abc import Collection, Mapping

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.model.fitting.plan import Plan
from draftmark.model.fitting.resolutions import count_strata
from draftmark.model.synopsis.parts import Synopsis
from draftmark.model.synopsis.structure import Structure
from draftmark.process.formats import get_active_formats

MAX_DICTIONARY_BYTES = 32 << 20  # Of a column with a stratum set, or with long texts.
MAX_MEAN_TEXT_BYTES = 64  # Shorter texts stay in a sample, whose rows bound their bytes.
# Several times the limits of a report, since the values of a plan's rows may grow with them.
MAX_LISTED_VALUE_COUNT = 1 << 19
MAX_PAIR_COUNT = 2_000_000
_MAX_NEW_TEXT_BYTES = MAX_DICTIONARY_BYTES // 4  # Of one delta.
_MAX_TOTAL_BYTES = 4 * MAX_DICTIONARY_BYTES  # Of all columns with a stratum set or long texts.


def estimate_value_count(frequencies: np.ndarray) -> float:
    """Return the bias-corrected Chao1 estimate of the table's distinct values."""
    single_count, double_count = np.sum(frequencies == 1), np.sum(frequencies == 2)
    return float(np.count_nonzero(frequencies) + single_count * (single_count - 1) / (2 * (double_count + 1)))


def compact_dictionary(
    name: str, values: pa.Array, structure: Structure, sample_columns: dict[str, pa.Array]
) -> pa.Array:
    """Return the `values` that `structure` or the sample uses, and renumber `sample_columns[name]`."""
    binned_count = next((each.edges[-1] for each in structure.columns if each.column == name), 1)
    is_used = np.arange(len(values)) < binned_count
    if name in sample_columns:
        is_used[codes := sample_columns[name].to_numpy()] = True
        sample_columns[name] = pa.array((np.cumsum(is_used, dtype=np.int32) - 1)[codes])
    return values.filter(is_used)


def compact_dictionaries(synopsis: Synopsis) -> Synopsis:
    """Remove the unused values of the columns without a stratum set."""
    listed, columns = {each.columns for each in synopsis.stratum_sets}, dict(synopsis.sample.columns)
    dictionaries = {
        name: values if (name,) in listed else compact_dictionary(name, values, synopsis.structure, columns)
        for name, values in synopsis.dictionaries.items()
    }
    return replace(synopsis, dictionaries=dictionaries, sample=replace(synopsis.sample, columns=columns))


def _can_omit_texts() -> bool:
    """A merger of cluster version 3 would attach a sample that lacks a column to the strata of that column."""
    return get_active_formats().messages >= 2


def find_oversized_column(
    schema: TableSchema,
    dictionaries: Mapping[str, pa.Array],
    set_columns: Collection[tuple[str, ...]],
    sampled_names: Collection[str],
) -> str | None:
    if not _can_omit_texts():
        sampled_names = ()
    sizes = {}
    for name, values in dictionaries.items():
        if name in schema.group_columns or ((name,) not in set_columns and name not in sampled_names):
            continue
        if (name,) in set_columns and len(values) > MAX_LISTED_VALUE_COUNT:
            return name
        if (name,) in set_columns or values.nbytes > MAX_MEAN_TEXT_BYTES * len(values):
            sizes[name] = values.nbytes
    is_oversized = sum(sizes.values()) > _MAX_TOTAL_BYTES or max(sizes.values(), default=0) > MAX_DICTIONARY_BYTES
    return max(sizes, key=sizes.__getitem__) if is_oversized else None


def limit_dictionaries(synopsis: Synopsis) -> Synopsis:
    """An oversized column loses its stratum sets, and then its sampled values. Return `synopsis` itself if it fits."""
    while True:
        sets, columns = {each.columns: each for each in synopsis.stratum_sets}, synopsis.sample.columns
        name = find_oversized_column(synopsis.schema, synopsis.dictionaries, sets, columns)
        kept = {
            key
            for key, each in sets.items()
            if name not in key and (len(key) < 2 or sum(tier.codes.shape[1] for tier in each.tiers) <= MAX_PAIR_COUNT)
        }
        if name is None and len(kept) == len(sets):
            return synopsis
        synopsis = _select_parts(synopsis, kept, [key for key in columns if key != name or (name,) in sets])


def omit_new_texts(delta: Synopsis, plan: Plan) -> Synopsis:
    """Omit each column with many long values that `plan` lacks, if their estimated domain exceeds the limit of a sum.

    Gateways hold several ticks at once, so they cannot wait until such texts exceed the limits of a sum.
    """
    if not _can_omit_texts():
        return delta
    for name in delta.dictionaries.keys() - set(delta.schema.group_columns) if delta.sample.level else ():
        values, known_count = delta.dictionaries[name], len(plan.dictionaries.get(name, ()))
        new_values = values[known_count:]
        if new_values.nbytes <= max(_MAX_NEW_TEXT_BYTES, MAX_MEAN_TEXT_BYTES * len(new_values)):
            continue
        sets = {each.columns: each for each in delta.stratum_sets}
        if (name,) in sets:
            _, codes, row_counts = count_strata(sets[name,])
            value_count = estimate_value_count(row_counts[codes[0] >= known_count])
            if value_count * new_values.nbytes > MAX_DICTIONARY_BYTES * len(new_values):
                columns = delta.sample.columns.keys() - {name}
                delta = _select_parts(delta, [key for key in sets if name not in key], columns)
    return delta


def _select_parts(synopsis: Synopsis, sets: Collection[tuple[str, ...]], sampled_names: Collection[str]) -> Synopsis:
    columns = {name: values for name, values in synopsis.sample.columns.items() if name in sampled_names}
    return compact_dictionaries(
        replace(
            synopsis,
            stratum_sets=tuple(each for each in synopsis.stratum_sets if each.columns in sets),
            sample=replace(synopsis.sample, columns=columns),
            attained_sets=tuple(each for each in synopsis.attained_sets if each in sets),
        )
    )
