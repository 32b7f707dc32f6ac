"""Generation of a table one NumPy column at a time."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import build_nullable_array, build_text_array
from draftmark.bench.random_values import compute_zipf_weights, derive_row_state, draw_uniform
from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.model.jit import compile_kernel

Columns = dict[str, np.ndarray]  # Text is a code, NUMERIC is in cents, and a masked value is NULL.


@compile_kernel
def _draw_uniforms(seed: int, indices: np.ndarray, stream: int) -> np.ndarray:
    values = np.empty(len(indices))
    for position, index in enumerate(indices):
        values[position] = draw_uniform(derive_row_state(seed, index), stream)
    return values


@dataclass
class RandomColumns:
    """Each call draws one value per index from the next stream. Equal indices get equal values."""

    seed: int
    indices: np.ndarray
    stream: int = 0

    def draw_uniform(self) -> np.ndarray:
        self.stream += 1
        return _draw_uniforms(self.seed, self.indices, self.stream)

    def draw_lognormal(self, sigma: float) -> np.ndarray:
        return np.exp(sigma * np.sqrt(-2 * np.log(self.draw_uniform())) * np.cos(2 * np.pi * self.draw_uniform()))

    def draw_zipf(self, count: int, exponent: float = 1.0) -> np.ndarray:
        return np.searchsorted(np.cumsum(compute_zipf_weights(count, exponent))[:-1], self.draw_uniform())

    def draw_category(self, weights: np.ndarray, conditions: np.ndarray) -> np.ndarray:
        """`weights` is indexed by [condition, category]."""
        thresholds = np.cumsum(weights / weights.sum(axis=1, keepdims=True), axis=1)[:, :-1]
        return (thresholds[conditions] < self.draw_uniform()[:, None]).sum(axis=1)


def is_during(hours: np.ndarray, hour_range: tuple[float, float]) -> np.ndarray:
    return (hours >= hour_range[0]) & (hours < hour_range[1])


def build_table(schema: TableSchema, dictionaries: Mapping[str, pa.Array], columns: Columns) -> pa.Table:
    """Return the `columns` that `schema` names, typed as `schema.to_arrow()`. Booleans need no dictionary."""
    arrays = []
    for column in schema.columns:
        values, null_mask = np.ma.getdata(columns[column.name]), np.ma.getmaskarray(columns[column.name])
        if column.storage_type is StorageType.TEXT:
            dictionary = dictionaries.get(column.name, pa.array(["false", "true"]))
            arrays.append(build_text_array(values.astype(np.int32), dictionary, null_mask))
        else:
            arrays.append(build_nullable_array(values, null_mask))
    return pa.Table.from_arrays(arrays, schema=schema.to_arrow())
