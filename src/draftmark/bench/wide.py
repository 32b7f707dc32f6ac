"""A synthetic 40-column table of sensor readings whose 32 measures share six latent factors."""

import math

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import (
    HOUR_US,
    START_TIME_US,
    ArrivalCurve,
    DataProfile,
    Incident,
    Interaction,
    RowGenerator,
    build_nullable_array,
    build_schema,
    build_text_array,
    convert_hours_to_us,
)
from draftmark.bench.random_values import (
    build_alias_table,
    compute_zipf_weights,
    derive_row_state,
    draw_index,
    draw_normal,
    draw_uniform,
)
from draftmark.catalog.column_types import ColumnType
from draftmark.model.jit import compile_kernel

_DURATION_HOURS = 84
_DEVICE_COUNT = 2_000
_SITE_COUNT = 100
_FACTOR_COUNT = 6
_MEASURE_COUNT = 32
_TAG_CARDINALITIES = (2, 3, 5, 8, 20)
# Measure i has the marginal distribution i % 4.
_SIGNED, _LOGNORMAL, _INTEGER, _SPARSE = range(4)
_THRESHOLD = 100.0

_COLUMN_TYPES = {
    "read_at": ColumnType.TIMESTAMP,
    "device": ColumnType.TEXT,
    "site": ColumnType.TEXT,
    **{f"tag_{index}": ColumnType.TEXT for index in range(len(_TAG_CARDINALITIES))},
    **{
        f"metric_{index:02d}": ColumnType.BIGINT if index % 4 == _INTEGER else ColumnType.DOUBLE
        for index in range(_MEASURE_COUNT)
    },
}


class WideGenerator(RowGenerator):
    def __init__(self, seed: int, total_row_count: int) -> None:
        self.seed = seed
        self.total_row_count = total_row_count
        self.schema = build_schema("readings", _COLUMN_TYPES, ("device", "site"))
        random = np.random.default_rng(seed)
        self._arrival_curve = ArrivalCurve(np.ones(_DURATION_HOURS * 60), _DURATION_HOURS, total_row_count)
        self._alias_table = build_alias_table(compute_zipf_weights(_DEVICE_COUNT, 0.8))
        self._factor_means = random.normal(0, 0.5, (_DEVICE_COUNT, _FACTOR_COUNT))
        shape = (_MEASURE_COUNT, _FACTOR_COUNT)
        self._loadings = random.normal(0, 0.6, shape) * (random.random(shape) < 0.35)
        self._fault_hours = np.zeros((_DEVICE_COUNT, 2))
        cardinalities = {"device": _DEVICE_COUNT, "site": _SITE_COUNT}
        cardinalities |= {f"tag_{index}": count for index, count in enumerate(_TAG_CARDINALITIES)}
        self.dictionaries = {
            name: pa.array([f"{name}-{number}" for number in range(count)]) for name, count in cardinalities.items()
        }
        incidents = []
        for devices in random.permutation(48).reshape(12, 4):
            start = random.uniform(0, _DURATION_HOURS - 3)
            end = start + random.uniform(1 / 3, 3)
            self._fault_hours[devices] = start, end
            keys = tuple(self.dictionaries["device"].take(devices).to_pylist())
            incidents.append(Incident(keys, convert_hours_to_us(start), convert_hours_to_us(end)))
        self.profile = DataProfile(
            incidents=tuple(incidents),
            three_way_interactions=(Interaction((("metric_01", _THRESHOLD), ("metric_05", _THRESHOLD)), "metric_09"),),
            steps=(Interaction((("metric_01", _THRESHOLD),), "metric_13"),),
        )

    def generate_rows(self, row_indices: np.ndarray) -> pa.Table:
        hours = self._arrival_curve.compute_hours(row_indices)
        codes, measures = _generate_columns(
            self.seed, row_indices, hours, self._alias_table, self._factor_means, self._loadings, self._fault_hours
        )
        arrays = [pa.array(START_TIME_US + (hours * HOUR_US).astype(np.int64), pa.timestamp("us"))]
        arrays += [build_text_array(*item) for item in zip(codes, self.dictionaries.values(), strict=True)]
        arrays += [
            pa.array(values.astype(np.int64))
            if index % 4 == _INTEGER
            else build_nullable_array(values, np.isnan(values))
            for index, values in enumerate(measures)
        ]
        return pa.Table.from_arrays(arrays, schema=self.schema.to_arrow())


@compile_kernel
def _generate_columns(
    seed: int,
    row_indices: np.ndarray,
    hours: np.ndarray,
    alias_table: np.ndarray,
    factor_means: np.ndarray,
    loadings: np.ndarray,
    fault_hours: np.ndarray,
) -> tuple[np.ndarray, np.ndarray]:
    """Return the text and numeric columns, each as [column, row] in schema order. NaN is NULL."""
    codes = np.empty((2 + len(_TAG_CARDINALITIES), len(row_indices)), np.int32)
    measures = np.empty((_MEASURE_COUNT, len(row_indices)))
    factors = np.empty(_FACTOR_COUNT)
    for row in range(len(row_indices)):
        state = derive_row_state(seed, row_indices[row])
        device = draw_index(state, 0, alias_table)
        for index in range(_FACTOR_COUNT):
            factors[index] = factor_means[device, index] + draw_normal(state, 1 + index)
        factors[0] += 0.5 * math.sin(hours[row] * math.tau / 24)
        factors[1] += 3.0 * (fault_hours[device, 0] <= hours[row] < fault_hours[device, 1])
        codes[0, row] = device
        codes[1, row] = (device * 7 + int(3 * draw_uniform(state, 10))) % _SITE_COUNT
        for index, cardinality in enumerate(_TAG_CARDINALITIES):
            score = abs(factors[index] + draw_normal(state, 11 + index))
            codes[2 + index, row] = min(int(score * cardinality / 3), cardinality - 1)
        for index in range(_MEASURE_COUNT):
            score = 0.6 * draw_normal(state, 20 + index)
            for factor_index in range(_FACTOR_COUNT):
                score += loadings[index, factor_index] * factors[factor_index]
            if index % 4 == _SIGNED:
                value = 10 * score + index
            elif index % 4 == _LOGNORMAL:
                value = 100 * math.exp(0.7 * score)
            elif index % 4 == _INTEGER:
                value = math.floor((score + 2) ** 2)
            else:
                value = np.nan if draw_uniform(state, 60 + index) < 0.2 else 50 * max(score, 0.0)
            measures[index, row] = np.rint(100 * value) / 100 + 0.0
        if measures[1, row] >= _THRESHOLD:
            measures[13, row] *= 2
            if measures[5, row] >= _THRESHOLD:
                measures[9, row] *= 2
    return codes, measures
