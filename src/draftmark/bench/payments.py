"""Synthetic card payments, with a shape unlike the freight data.

Arrivals are bursty, timestamps have a resolution of one minute, the first group column is an integer, the second has
NULLs, merchants stop trading, amounts are multimodal, dependence is non-monotonic and one column is 96% NULL.
"""

import math

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import (
    MINUTE_US,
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

_DURATION_HOURS = 14 * 24
_MERCHANT_COUNT = 5_000
_REGION_COUNT = 150
_CHANNELS = ("terminal", "web", "app", "phone")
_OUTCOMES = ("approved", "declined", "fraud")
_FEE_STEP_AMOUNT = 100.0
_SLOW_MS = 250
_HIGH_RISK = 0.5

_COLUMN_TYPES = {
    "paid_at": ColumnType.TIMESTAMP,
    "merchant_id": ColumnType.BIGINT,
    "region": ColumnType.TEXT,
    "channel": ColumnType.TEXT,
    "outcome": ColumnType.TEXT,
    "latency_ms": ColumnType.BIGINT,
    "amount": ColumnType.DOUBLE,
    "risk_score": ColumnType.DOUBLE,
    "margin": ColumnType.DOUBLE,
    "refund_amount": ColumnType.DOUBLE,
}
_MERCHANT_FIELDS = "log_amount mode_gap upper_share list_price first_hour last_hour outage_start outage_end"
_MERCHANT_DTYPE = np.dtype(
    [("id", np.int64), ("region", np.int64), *((name, float) for name in _MERCHANT_FIELDS.split())]
)


class PaymentGenerator(RowGenerator):
    def __init__(self, seed: int, total_row_count: int) -> None:
        self.seed = seed
        self.total_row_count = total_row_count
        self.schema = build_schema("payments", _COLUMN_TYPES, ("merchant_id", "region"))
        random = np.random.default_rng(seed)
        self._arrival_curve = ArrivalCurve(_draw_minute_rates(random), _DURATION_HOURS, total_row_count)
        self._merchants = _draw_merchants(random)
        self._merchant_alias_table = build_alias_table(random.lognormal(0, 2.0, _MERCHANT_COUNT))
        self._region_alias_table = build_alias_table(compute_zipf_weights(_REGION_COUNT, 0.7))
        self.dictionaries = {
            "region": pa.array([f"region-{number:03d}" for number in range(_REGION_COUNT)]),
            "channel": pa.array(_CHANNELS),
            "outcome": pa.array(_OUTCOMES),
        }
        self.profile = DataProfile(
            incidents=self._add_outages(random),
            three_way_interactions=(Interaction((("latency_ms", _SLOW_MS), ("risk_score", _HIGH_RISK)), "margin"),),
            steps=(Interaction((("amount", _FEE_STEP_AMOUNT),), "margin"),),
        )

    def _add_outages(self, random: np.random.Generator) -> tuple[Incident, ...]:
        aliases = self._merchant_alias_table["alias"]  # Aliases are the merchants with above-average traffic.
        candidates = np.unique(aliases[random.integers(0, _MERCHANT_COUNT, 200)])
        incidents = []
        for indices in np.array_split(random.permutation(candidates)[:60], 15):
            start = random.integers(0, _DURATION_HOURS * 60 - 180) / 60
            end = start + random.choice([20, 45, 180]) / 60
            self._merchants["outage_start"][indices], self._merchants["outage_end"][indices] = start, end
            keys = tuple(self._merchants["id"][indices].tolist())
            incidents.append(Incident(keys, convert_hours_to_us(start), convert_hours_to_us(end)))
        return tuple(incidents)

    def generate_rows(self, row_indices: np.ndarray) -> pa.Table:
        hours = self._arrival_curve.compute_hours(row_indices)
        integers, codes, doubles = _generate_columns(
            self.seed, row_indices, hours, self._merchants, self._merchant_alias_table, self._region_alias_table
        )
        arrays = [
            pa.array(integers[0], pa.timestamp("us")),
            pa.array(integers[1]),
            build_text_array(codes[0], self.dictionaries["region"], null_mask=codes[0] == 7),
            build_text_array(codes[1], self.dictionaries["channel"]),
            build_text_array(codes[2], self.dictionaries["outcome"]),
            pa.array(integers[2]),
            *(build_nullable_array(values, np.isnan(values)) for values in doubles),
        ]
        return pa.Table.from_arrays(arrays, schema=self.schema.to_arrow())


def _draw_minute_rates(random: np.random.Generator) -> np.ndarray:
    """Business hours with quiet nights, plus Pareto-sized bursts that decay within minutes."""
    minute_count = _DURATION_HOURS * 60
    hour_of_day = np.arange(minute_count) // 60 % 24
    impulses = (random.random(minute_count) < 0.004) * np.minimum(4 * random.pareto(1.3, minute_count), 200)
    bursts = np.convolve(impulses, np.exp(-np.arange(60) / 8))[:minute_count]
    return np.where((hour_of_day >= 7) & (hour_of_day < 21), 1.0, 0.08) + bursts


def _draw_merchants(random: np.random.Generator) -> np.ndarray:
    count = _MERCHANT_COUNT
    merchants = np.zeros(count, _MERCHANT_DTYPE)
    merchants["id"] = 4_000_000_000 + random.choice(10**9, count, replace=False)
    merchants["region"] = random.choice(_REGION_COUNT, count, p=compute_zipf_weights(_REGION_COUNT, 0.7))
    merchants["log_amount"] = random.normal(2.6, 0.7, count)
    merchants["mode_gap"] = random.uniform(1.2, 3.0, count)
    merchants["upper_share"] = random.uniform(0.1, 0.6, count)
    merchants["list_price"] = random.choice([4.99, 9.99, 19.99, 49.0, 99.0], count)
    is_temporary = random.random(count) < 0.2
    first_hours = random.uniform(0, _DURATION_HOURS, count)
    merchants["first_hour"] = np.where(is_temporary, first_hours, -np.inf)
    merchants["last_hour"] = np.where(is_temporary, first_hours + random.exponential(48, count), np.inf)
    return merchants


@compile_kernel
def _generate_columns(
    seed: int,
    row_indices: np.ndarray,
    hours: np.ndarray,
    merchants: np.ndarray,
    merchant_alias_table: np.ndarray,
    region_alias_table: np.ndarray,
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the int64, text and float64 columns, each as [column, row] in schema order. NaN is NULL."""
    integers = np.empty((3, len(row_indices)), np.int64)
    codes = np.empty((3, len(row_indices)), np.int32)
    doubles = np.empty((4, len(row_indices)), np.float64)
    for row in range(len(row_indices)):
        state = derive_row_state(seed, row_indices[row])
        hour = hours[row]
        merchant = merchants[draw_index(state, 0, merchant_alias_table)]
        stream = 100
        while not merchant["first_hour"] <= hour < merchant["last_hour"]:
            merchant = merchants[draw_index(state, stream, merchant_alias_table)]
            stream += 1
        is_outage = merchant["outage_start"] <= hour < merchant["outage_end"]
        is_night = hour % 24 < 7
        channel_uniform = draw_uniform(state, 1) + 0.3 * is_night
        channel = (channel_uniform > 0.5) + (channel_uniform > 0.8) + (0.985 < channel_uniform < 1)
        is_upper_mode = draw_uniform(state, 2) < merchant["upper_share"] * (0.5 if channel == 0 else 1.5)
        log_amount = merchant["log_amount"] + merchant["mode_gap"] * is_upper_mode + 0.3 * draw_normal(state, 3)
        if draw_uniform(state, 4) < 0.15:
            log_amount = math.log(merchant["list_price"])
        amount = np.rint(100 * math.exp(log_amount)) / 100
        # Risk is high for very small and very large amounts; latency oscillates with the amount.
        risk = 1 / (1 + math.exp(2 - 0.6 * (log_amount - 3.5) ** 2 - is_night - 0.8 * draw_normal(state, 5)))
        log_latency = 4.4 + 1.3 * (channel > 0) + 0.4 * math.sin(2.5 * log_amount) + 0.25 * draw_normal(state, 6)
        latency = min(int(math.exp(log_latency + 2.5 * is_outage)), 5_000)
        outcome_uniform = draw_uniform(state, 7)
        outcome = (outcome_uniform < 0.03 + 0.2 * risk + 0.5 * is_outage) + (outcome_uniform < 0.004 * risk)
        sign = -1.0 if (latency >= _SLOW_MS) != (risk >= _HIGH_RISK) else 1.0
        fee_rate = 0.03 if amount < _FEE_STEP_AMOUNT else 0.012
        margin = amount * fee_rate * (0.3 + 0.6 * sign + 0.3 * draw_normal(state, 8))
        is_refunded = draw_uniform(state, 9) < 0.02 + 0.05 * is_upper_mode

        integers[0, row] = START_TIME_US + int(hour * 60) * MINUTE_US
        integers[1, row], integers[2, row] = merchant["id"], latency
        is_local = channel == 0 or draw_uniform(state, 10) < 0.4
        codes[0, row] = merchant["region"] if is_local else draw_index(state, 11, region_alias_table)
        codes[1, row], codes[2, row] = channel, outcome
        doubles[0, row], doubles[1, row], doubles[2, row] = amount, risk, margin
        doubles[3, row] = amount * min(1.0, 2 * draw_uniform(state, 12)) if is_refunded else np.nan
    return integers, codes, doubles
