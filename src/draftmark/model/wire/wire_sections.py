"""Where the predictable values of a model file lie: its arrays, and the sections of each tier's records."""

from collections.abc import Iterator
from itertools import combinations, pairwise

import numpy as np

from draftmark.errors import DraftmarkError
from draftmark.model.container import unpack_arrays
from draftmark.model.keys import load_key_set
from draftmark.model.leaf_model import LeafHeader, LeafModel
from draftmark.model.point_model import PointHeader
from draftmark.model.tiers import BINS, BUCKETS_TIER, FIRST_SHAPED_TIER, PAIR, TOTALS_TIER, TRIPLE, WINDOW, Tiers
from draftmark.model.wire.wire_plan import (
    CDFS,
    FLOATS,
    INTEGERS,
    LOOKUPS,
    PREFIXES,
    PREVIOUS,
    PROPORTIONAL,
    TABLES,
    Plan,
    Section,
    build_plan,
)

_SAMPLE_SIZE = 2048


def _list_record_sections(tiers: Tiers, tier: int) -> Iterator[Section]:
    offsets, weight_count, starts = tiers.offsets[tier], tiers.weight_count, tiers.cell_starts[tier].tolist()
    feature_count, bucket_count = len(tiers.features), 1 << offsets["bucket_level"]
    if tier >= TOTALS_TIER:
        yield Section(FLOATS, offsets["totals"], 8, 1, PROPORTIONAL, weight_count, 8)
    if tier >= BUCKETS_TIER:
        yield Section(FLOATS, offsets["dispersions"], 8, 1, 0, weight_count, 8)
        yield Section(PREFIXES, offsets["prefixes"], 4, bucket_count, offsets["totals"], weight_count, 4 * bucket_count)
    if tier < FIRST_SHAPED_TIER:
        return
    for first, last in pairwise(tiers.knot_starts[tier].tolist()):
        yield Section(FLOATS, 8 * first, 8, last - first, PREVIOUS)
    for feature, (first, last) in enumerate(pairwise(starts[BINS])):
        start, stride = offsets["cdfs"] + 2 * (first + feature), 2 * (starts[BINS][-1] + feature_count)
        yield Section(CDFS, start, 2, last - first + 1, 0, weight_count, stride)
    for name, partition, dimension, table_starts, row_count in (
        ("window", WINDOW, 1, starts[WINDOW], weight_count),
        ("pair", PAIR, 2, tiers.pair_starts[tier].tolist(), offsets["pair_weights"]),
        ("triple", TRIPLE, 3, tiers.triple_starts[tier].tolist(), offsets["triple_weights"]),
    ):
        level, start = offsets[f"{name}_level"], offsets[f"{name}s"]
        if row_count == 1 and dimension > 1:  # There can be thousands of tables, and their cells predict little.
            yield Section(TABLES, start, 1, table_starts[-1] << level, 1)
            continue
        tables = zip(combinations(range(feature_count), dimension), pairwise(table_starts), strict=False)
        for (*_, feature), (first, last) in tables:
            cell_count, stride = starts[partition][feature + 1] - starts[partition][feature], table_starts[-1] << level
            yield Section(TABLES, start + (first << level), 1, (last - first) << level, cell_count, row_count, stride)


def _choose_predictor(values: np.ndarray) -> int:
    """Return PREVIOUS, or the constant that predicts `values` best."""
    step = len(values) // _SAMPLE_SIZE + 1
    with np.errstate(all="ignore"):
        sample, previous = values[1::step].astype(np.float64), values[:-1:step].astype(np.float64)
        constants = [0] if values.dtype.kind == "f" else [0, int(np.clip(sample.max(initial=0), 0, 1 << 62))]
        predictions = {constant: constant for constant in constants} | {PREVIOUS: previous}
        costs = {key: np.nan_to_num(np.log1p(abs(sample - each)), posinf=0).sum() for key, each in predictions.items()}
    return min(costs, key=costs.__getitem__)


class FileStructure:
    """Content that is not a model file has no sections."""

    def __init__(self, content: memoryview) -> None:
        self._address = np.frombuffer(content, np.uint8).ctypes.data
        self._size_bytes = len(content)
        self._record_starts, self._key_tiers = np.array([len(content)]), np.zeros(0, np.uint8)
        self._record_bytes: list[int] = []
        try:
            header, self._arrays = unpack_arrays(content, LeafHeader | PointHeader)
        except DraftmarkError:
            self._arrays = {}
            return
        self._keys = load_key_set(header.schema, self._arrays)
        for index, dictionary in enumerate(self._keys.dictionaries):
            if len(buffers := dictionary.buffers()) == 3 and buffers[1].size:
                self._arrays[f"text_offsets_{index}"] = np.frombuffer(buffers[1], np.int32)
        if isinstance(header, LeafHeader):
            model = LeafModel(header, self._arrays, len(content))
            self._key_tiers, self._record_bytes = model.key_table.tiers, model.tiers.offsets["record_bytes"].tolist()
            self._record_starts = model.key_table.record_starts + self._get_offset(model.records)
            self._tiers = model.tiers

    def align_offset(self, offset: int) -> int:
        """Return `offset`, or the end of the record or of the file if it lies inside the one or past the other."""
        starts = self._record_starts
        if starts[0] < offset < starts[-1]:
            return int(starts[starts.searchsorted(offset)])
        return min(offset, self._size_bytes)

    def plan_chunk(self, start: int, stop: int) -> Plan:
        """The first item is the part of the chunk before its records, which are the other items."""
        first, last = np.minimum(self._record_starts.searchsorted([start, stop]), len(self._key_tiers))
        tiers = self._key_tiers[first:last][self._key_tiers[first:last] >= TOTALS_TIER]
        layouts: list[list[Section]] = [[] for _ in self._record_bytes]
        for tier in np.flatnonzero(np.bincount(tiers)).tolist():
            layouts[tier] = [section for section in _list_record_sections(self._tiers, tier) if section.width]
        array_bytes = int(np.clip(self._record_starts[0], start, stop)) - start
        return build_plan(
            np.append(np.uint8(len(layouts)), tiers),
            [*self._record_bytes, array_bytes],
            [*layouts, list(self._list_array_sections(start, stop))],
        )

    def _get_offset(self, array: np.ndarray) -> int:
        return array.ctypes.data - self._address

    def _list_array_sections(self, start: int, stop: int) -> Iterator[Section]:
        whole = {
            name: offset - start
            for name, array in self._arrays.items()
            if array.size and start <= (offset := self._get_offset(array)) <= stop - array.nbytes
        }
        for name, array in self._arrays.items():
            if array.dtype.str not in ("<u2", "<i4", "<i8", "<f8") or not array.size:
                continue
            rows = array.reshape(-1, array.shape[-1])
            if name == "totals" and name in whole:
                yield Section(FLOATS, whole[name], 8, rows.shape[1], PROPORTIONAL, len(rows), rows[0].nbytes)
            elif name == "point_keys" and {name, "combinations"} <= whole.keys():
                yield from self._list_point_key_sections(rows, whole[name], whole["combinations"])
            else:
                for row in rows:
                    offset = self._get_offset(row)
                    values = row[max(start - offset, 0) // row.itemsize : max(stop - offset, 0) // row.itemsize]
                    if len(values) > 1 and (values != values[0]).any():
                        kind = FLOATS if row.dtype.kind == "f" else INTEGERS
                        predictor = _choose_predictor(values)
                        yield Section(kind, max(offset - start, 0), row.itemsize, len(values), predictor)

    def _list_point_key_sections(self, rows: np.ndarray, start: int, combinations_start: int) -> Iterator[Section]:
        """A point's combination determines its other keys."""
        tables, index_start = self._keys.combinations, start + rows[:-1].nbytes
        yield Section(INTEGERS, index_start, 4, rows.shape[1], self._keys.first_combination)
        for index, table in enumerate(tables):
            section = Section(LOOKUPS, start + rows[:index].nbytes, 4, rows.shape[1])
            yield section._replace(
                parameter=combinations_start + tables[:index].nbytes,
                index_start=index_start,
                index_base=self._keys.first_combination,
                table_size=len(table),
            )
