"""The union of any number of sketches, in bounded memory."""

import threading

import numpy as np

from draftmark.model.keys import KeySet, load_key_set, merge_key_sets
from draftmark.model.leaf_training.sketch import Sketch, get_numeric_indices, merge_sketches
from draftmark.schema import TableSchema

_MAX_UNION_QUANTILE_COUNT = 8_000_000
_MAX_PENDING_BYTES = 768 << 20


class SketchUnion:
    """Thread-safe. Of each sketch, only the keys and their row counts are kept to the end."""

    def __init__(self, schema: TableSchema, memory_bytes: float) -> None:
        self.key_sets: dict[int, KeySet] = {}
        self.row_counts: dict[int, np.ndarray] = {}
        self._schema = schema
        self._max_pending_bytes = min(_MAX_PENDING_BYTES, memory_bytes / 10)
        quantile_bytes = 8 * len(get_numeric_indices(schema)) + 16
        self._max_quantile_count = int(min(_MAX_UNION_QUANTILE_COUNT, memory_bytes / 12 / quantile_bytes))
        self._merged: list[Sketch] = []  # At most one.
        self._pending: dict[int, Sketch] = {}
        self._lock = threading.Lock()

    def add_sketch(self, sketch_id: int, sketch: Sketch) -> None:
        with self._lock:
            # Views would keep the whole decoded message alive.
            arrays = {name: array.copy() for name, array in sketch.keys.to_arrays().items()}
            self.key_sets[sketch_id] = load_key_set(self._schema, arrays)
            self.row_counts[sketch_id] = sketch.row_counts.copy()
            self._pending[sketch_id] = sketch
            if (
                sum(each.quantiles.nbytes + each.extremes.nbytes for each in self._pending.values())
                > self._max_pending_bytes
            ):
                self._merged = [self._merge_pending()[0]]

    def take_union(self) -> tuple[Sketch, dict[int, np.ndarray]]:
        """Return the sketch of all rows, and by sketch id the new number of each of its keys."""
        union, key_maps = self._merge_pending()
        for sketch_id in sorted(self.key_sets.keys() - key_maps.keys()):
            key_maps[sketch_id] = merge_key_sets(self._schema, [union.keys, self.key_sets[sketch_id]])[1][1]
        return union, key_maps

    def _merge_pending(self) -> tuple[Sketch, dict[int, np.ndarray]]:
        sketch_ids = sorted(self._pending)
        sketches, self._merged = [*map(self._pending.pop, sketch_ids), *self._merged], []
        union, key_maps = merge_sketches(self._schema, sketches, self._max_quantile_count)
        return union, dict(zip(sketch_ids, key_maps, strict=False))
