"""Builds a run's file from the contents of its model files. No I/O."""

import functools
import math
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np
import pyarrow as pa
import xxhash
from msgspec.structs import replace

from draftmark.gateway.runs.run_files import RunInfo, append_trailer
from draftmark.model.coding.synopsis_format import decode_synopsis
from draftmark.model.container import list_file_parts
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.coarsening import coarsen_grids, thin_sample
from draftmark.model.fitting.dictionary_limits import limit_dictionaries
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.messages import decode_plan
from draftmark.model.fitting.policy import choose_settled_budget
from draftmark.model.fitting.resolutions import count_strata
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.size_limits import limit_sample
from draftmark.model.synopsis.parts import Synopsis
from draftmark.model.synopsis.priorities import LEVELS_PER_OCTAVE, MAX_LEVEL
from draftmark.storage.model_files import Buffer

_SETTINGS = FittingSettings()
_LAYOUT_EXPANSION = 1.8  # A guess of the bytes of a laid-out sample, per byte of the decoded one.
_STORED_VALUE_BYTES = 10  # Of a grid's value, with its share of the prefix sums' edges.
_GRID_SHARE = 0.3  # Of a run that needs reducing.
_MIN_VALUE_COUNT = 100_000
_MAX_LAYOUT_COUNT = 3
_MIN_COMPACTED_VALUE_COUNT = 1 << 15
_MAX_EXTRA_OCTAVE_COUNT = 2  # Beyond the thinning that would fit a sample without rows of probability 1.

_decode_cached_plan = functools.lru_cache(4)(decode_plan)


class BuildRequest(msgspec.Struct, frozen=True):
    """Its contents are the files of `info.digests`, and then their plans."""

    info: RunInfo
    plan_indices: tuple[int | None, ...]  # Among the contents, for each model file.


def _choose_level(level_counts: np.ndarray, max_row_count: float) -> int:
    """Return the lowest level with at most `max_row_count` sampled rows.

    The level depends on the draw, but not on the priority of any row that it keeps: that row counts at all lower levels
    too. So the kept rows have the inclusion probabilities of a fixed level, as in priority sampling.
    """
    max_row_count = max(max_row_count, _SETTINGS.exact_row_count)
    return min(int(np.sum(level_counts[::-1].cumsum() > max_row_count)), MAX_LEVEL)


def _count_levels(synopsis: Synopsis) -> np.ndarray:
    return np.bincount(synopsis.sample.levels, minlength=MAX_LEVEL + 1)


def _estimate_row_bytes(synopsis: Synopsis) -> float:
    return _LAYOUT_EXPANSION * (2 + sum(column.type.byte_width for column in synopsis.sample.columns.values()))


def _count_values(synopsis: Synopsis) -> int:
    tiers = (tier for stratum_set in synopsis.stratum_sets for tier in stratum_set.tiers)
    return sum(grid.values.size for tier in tiers for grid in (tier.totals, tier.bins) if grid)


def _drop_unused_values(synopsis: Synopsis, name: str) -> Synopsis:
    """A dictionary starts with that of its plan, which may have far more values than a tick has rows."""
    values, sets = synopsis.dictionaries[name], {each.columns: each for each in synopsis.stratum_sets}
    if (name,) not in sets or len(values) < _MIN_COMPACTED_VALUE_COUNT:
        return synopsis
    binned_count = next((each.edges[-1] for each in synopsis.structure.columns if each.column == name), 1)
    is_used, sample = np.arange(len(values)) < binned_count, synopsis.sample
    is_used[count_strata(sets[name,]).codes[0]] = True
    if 2 * np.count_nonzero(is_used) > len(values):
        return synopsis
    code_map = np.cumsum(is_used, dtype=np.int32) - 1
    for columns in (columns for columns in sets if name in columns):
        is_own = np.array([[each == name] for each in columns])
        tiers = [replace(t, codes=np.where(is_own, code_map[t.codes * is_own], t.codes)) for t in sets[columns].tiers]
        sets[columns] = replace(sets[columns], tiers=tuple(tiers))
    sample = replace(sample, columns=sample.columns | {name: pa.array(code_map[sample.columns[name].to_numpy()])})
    dictionaries = synopsis.dictionaries | {name: values.filter(is_used)}
    return replace(synopsis, dictionaries=dictionaries, stratum_sets=tuple(sets.values()), sample=sample)


class _RunBuilder:
    def __init__(self, request: BuildRequest, contents: Sequence[Buffer]) -> None:
        self._request, self._contents = request, contents
        self._is_reduced, self._point_bytes = False, 0.0

    def _thin_sample(self, synopsis: Synopsis, level_counts: np.ndarray, max_row_count: float) -> Synopsis:
        """`level_counts` may include other files. Huge values stay sampled at any level, so their sizes are divided."""
        max_row_count = max(max_row_count, _SETTINGS.exact_row_count)
        if (level := _choose_level(level_counts, max_row_count)) <= synopsis.sample.level:
            return synopsis
        self._is_reduced = True
        octave_count = math.ceil(math.log2(level_counts.sum() / max_row_count)) + _MAX_EXTRA_OCTAVE_COUNT
        synopsis = thin_sample(synopsis, min(level, synopsis.sample.level + LEVELS_PER_OCTAVE * octave_count))
        seed = xxhash.xxh3_64_intdigest(f"{self._request.info.digests} {level_counts.sum()}".encode())
        return limit_sample(synopsis, max_row_count, seed)

    def _decode_files(self) -> Iterator[Synopsis]:
        """Yield the newest first, whose codes the sum gets. Thinning here bounds the memory of the sum."""
        level_counts = np.zeros(MAX_LEVEL + 1, np.int64)
        for index, plan_index in reversed(list(enumerate(self._request.plan_indices))):
            shared = None if plan_index is None else _decode_cached_plan(bytes(self._contents[plan_index]))
            synopsis = decode_synopsis(data := bytes(self._contents[index]), shared.reference if shared else None)
            row_bytes = shared.sampled_row_bytes if shared else synopsis.schema.raw_row_bytes
            self._point_bytes += min(len(synopsis.sample.levels) * row_bytes, len(data))
            level_counts += _count_levels(synopsis)
            max_row_count = self._request.info.max_bytes / _estimate_row_bytes(synopsis)
            yield limit_dictionaries(self._thin_sample(synopsis, level_counts, max_row_count))

    def _add_files(self) -> Synopsis:
        plan_indices = self._request.plan_indices
        synopsis = merge_synopses(self._decode_files()) if len(plan_indices) > 1 else next(self._decode_files())
        if len(set(plan_indices)) > 1:  # The sum has a tier for each combination of the plans' resolutions.
            budget = choose_settled_budget(synopsis.schema, synopsis.row_count, _SETTINGS)
            synopsis = coarsen_grids(synopsis, budget.value_count, _SETTINGS)
        return functools.reduce(_drop_unused_values, synopsis.dictionaries, synopsis)

    def _reduce_synopsis(self, synopsis: Synopsis, max_bytes: float) -> Synopsis:
        """Return a synopsis whose layout is estimated to have at most `max_bytes`."""
        row_bytes, value_count = _estimate_row_bytes(synopsis), _count_values(synopsis)
        grid_bytes = max(_GRID_SHARE * max_bytes, max_bytes - row_bytes * len(synopsis.sample.levels))
        if value_count > (max_value_count := max(grid_bytes / _STORED_VALUE_BYTES, _MIN_VALUE_COUNT)):
            synopsis, self._is_reduced = coarsen_grids(synopsis, max_value_count, _SETTINGS), True
        sample_bytes = max_bytes - min(_STORED_VALUE_BYTES * _count_values(synopsis), grid_bytes)
        return self._thin_sample(synopsis, _count_levels(synopsis), sample_bytes / row_bytes)

    def build_file(self) -> list[Buffer]:
        """Each stratum keeps one entry, and a sample may keep `exact_row_count` rows, whatever `max_bytes` is."""
        info, synopsis = self._request.info, self._add_files()
        if synopsis.row_count != info.rows.row_count:
            raise ValueError(f"the files have {synopsis.row_count} rows, but their records have {info.rows.row_count}")
        target_bytes, stored = float(info.max_bytes), None
        for _ in range(_MAX_LAYOUT_COUNT):
            if (reduced := self._reduce_synopsis(synopsis, target_bytes)) is synopsis and stored:
                break
            synopsis, stored = reduced, None  # Frees the earlier layout first.
            stored = StoredSynopsis(synopsis)
            if (size_bytes := stored.measure_resident_bytes()) <= info.max_bytes:
                break
            sample_bytes = _estimate_row_bytes(synopsis) * len(synopsis.sample.levels)
            target_bytes = (sample_bytes + _STORED_VALUE_BYTES * _count_values(synopsis)) * info.max_bytes / size_bytes
            target_bytes *= 0.9
        del synopsis, reduced
        parts = list_file_parts(stored)
        size_bytes = sum(map(len, parts))
        info = replace(info, is_reduced=self._is_reduced, size_bytes=size_bytes, point_bytes=int(self._point_bytes))
        return append_trailer(parts, info)


def build_run(request: BuildRequest, contents: Sequence[Buffer]) -> list[Buffer]:
    """Return the consecutive parts of the file."""
    return _RunBuilder(request, contents).build_file()
