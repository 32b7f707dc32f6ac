"""Synthetic shipment events: the main benchmark data set. journal/benchmark-harness.md lists its features."""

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
    draw_zipf_indices,
)
from draftmark.catalog.column_types import ColumnType
from draftmark.model.jit import compile_kernel

DURATION_HOURS = 84
_STATUSES = ("delivered", "in_transit", "picked_up", "exception", "returned")
_DELIVERED, _IN_TRANSIT, _PICKED_UP, _EXCEPTION, _RETURNED = range(5)
_SERVICES = ("standard", "economy", "express")
_STANDARD, _ECONOMY, _EXPRESS = range(3)
_FULL_LOAD_KG = 20_000.0
_FIRST_WEIGHT_BREAK_KG = 500.0
_SECOND_WEIGHT_BREAK_KG = 2_000.0
_HEAVY_KG = 400.0
_LONG_HAUL_KM = 900.0
_MANY_PIECES = 6
_LATE_EVENT_SHARE = 0.01
_MAX_LATENESS_HOURS = 12.0
_INCIDENT_COUNT = 24
_PAIR_DRAW_COUNT = 4_000_000

_COLUMN_TYPES = {
    "event_time": ColumnType.TIMESTAMP,
    "lane": ColumnType.TEXT,
    "carrier": ColumnType.TEXT,
    "status": ColumnType.TEXT,
    "service": ColumnType.TEXT,
    "piece_count": ColumnType.BIGINT,
    "weight_kg": ColumnType.DOUBLE,
    "distance_km": ColumnType.DOUBLE,
    "cost_usd": ColumnType.DOUBLE,
    "delay_minutes": ColumnType.DOUBLE,
}
_LANE_FIELDS = "log_weight weight_spread weight_drift distance_km delay_minutes phase_hours incident_start incident_end"
_CARRIER_FIELDS = "log_weight rate minimum_charge delay_minutes express_share tariff_hour tariff_factor"
_PAIR_DTYPE = np.dtype([("lane", np.int32), ("carrier", np.int32), ("first_hour", np.float32), ("rate", np.float32)])


class FreightGenerator(RowGenerator):
    def __init__(self, seed: int, total_row_count: int, lane_count: int = 18_000, carrier_count: int = 2_000) -> None:
        self.seed = seed
        self.total_row_count = total_row_count
        self.schema = build_schema("shipments", _COLUMN_TYPES, ("lane", "carrier"))
        random = np.random.default_rng(seed)
        week_hours = np.arange(7 * 24 * 60) / 60
        minute_rates = 1 + 0.5 * np.sin((week_hours - 8) * math.tau / 24) + 0.15 * np.sin(week_hours * math.tau / 12)
        self._arrival_curve = ArrivalCurve(minute_rates, DURATION_HOURS, total_row_count)
        self.dictionaries = {
            "lane": _draw_lane_names(random, lane_count),
            "carrier": pa.array([f"CR{number:04d}" for number in random.permutation(carrier_count)]),
            "status": pa.array(_STATUSES),
            "service": pa.array(_SERVICES),
        }
        self._lanes = _draw_lanes(random, lane_count)
        self._carriers = _draw_carriers(random, carrier_count)
        self._pairs, pair_weights = self._draw_pairs(random)
        self._pair_alias_table = build_alias_table(pair_weights)
        haul_thresholds = (("weight_kg", _HEAVY_KG), ("distance_km", _LONG_HAUL_KM))
        self.profile = DataProfile(
            incidents=self._add_incidents(random),
            three_way_interactions=(
                Interaction(haul_thresholds, "cost_usd"),
                Interaction((*haul_thresholds, ("piece_count", _MANY_PIECES)), "delay_minutes"),
            ),
            steps=(
                Interaction((("weight_kg", _FIRST_WEIGHT_BREAK_KG),), "cost_usd"),
                Interaction((("weight_kg", _SECOND_WEIGHT_BREAK_KG),), "cost_usd"),
            ),
        )

    def _draw_pairs(self, random: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
        """Return the (lane, carrier) pairs and their row shares."""
        return _draw_sparse_pairs(random, len(self._lanes), len(self._carriers))

    def _add_incidents(self, random: np.random.Generator) -> tuple[Incident, ...]:
        """Give up to five Zipf-drawn lanes to each incident. A lane has at most one incident."""
        lane_count = len(self._lanes)
        affected_count = min(5 * _INCIDENT_COUNT, (lane_count + 3) // 4)
        affected = random.choice(lane_count, affected_count, replace=False, p=compute_zipf_weights(lane_count))
        incidents = []
        for index, lanes in enumerate(np.array_split(random.permutation(affected), (affected_count + 4) // 5)):
            duration_hours = 1 / 3 if index % 3 == 0 else random.uniform(1 / 3, 4)
            start = random.uniform(0, DURATION_HOURS - duration_hours)
            end = start + duration_hours
            self._lanes["incident_start"][lanes], self._lanes["incident_end"][lanes] = start, end
            keys = tuple(self.dictionaries["lane"].take(lanes).to_pylist())
            incidents.append(Incident(keys, convert_hours_to_us(start), convert_hours_to_us(end)))
        return tuple(incidents)

    def generate_rows(self, row_indices: np.ndarray) -> pa.Table:
        hours = self._arrival_curve.compute_hours(row_indices)
        integers, codes, doubles = _generate_columns(
            self.seed, row_indices, hours, self._pair_alias_table, self._pairs, self._lanes, self._carriers
        )
        arrays = [
            pa.array(integers[0], pa.timestamp("us")),
            *(build_text_array(*item) for item in zip(codes, self.dictionaries.values(), strict=True)),
            pa.array(integers[1]),
            *(build_nullable_array(values, np.isnan(values)) for values in doubles),
        ]
        return pa.Table.from_arrays(arrays, schema=self.schema.to_arrow())


class ManyToManyGenerator(FreightGenerator):
    """Freight with independent lanes and carriers, and `service` as a third group column."""

    def __init__(self, seed: int, total_row_count: int) -> None:
        super().__init__(seed, total_row_count)
        self.schema = build_schema("many_to_many", _COLUMN_TYPES, ("lane", "carrier", "service"))

    def _draw_pairs(self, random: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
        lanes, carriers = (
            draw_zipf_indices(random, len(values), _PAIR_DRAW_COUNT) for values in (self._lanes, self._carriers)
        )
        codes, draw_counts = np.unique(lanes * len(self._carriers) + carriers, return_counts=True)
        pairs = np.zeros(len(codes), _PAIR_DTYPE)
        pairs["lane"], pairs["carrier"] = np.divmod(codes, len(self._carriers))
        pairs["first_hour"], pairs["rate"] = -np.inf, 1
        return pairs, draw_counts / _PAIR_DRAW_COUNT


def _allocate_parameters(count: int, field_names: str) -> np.ndarray:
    return np.zeros(count, [(name, np.float32) for name in field_names.split()])


def _draw_lane_names(random: np.random.Generator, lane_count: int) -> pa.Array:
    city_count = 2 * math.isqrt(lane_count) + 2
    numbers = random.choice(26**3, city_count, replace=False)
    cities = ["".join(chr(ord("A") + number // 26**digit % 26) for digit in range(3)) for number in numbers]
    routes = random.choice(city_count**2, lane_count, replace=False).tolist()
    return pa.array([f"{cities[route // city_count]}-{cities[route % city_count]}" for route in routes])


def _draw_lanes(random: np.random.Generator, count: int) -> np.ndarray:
    lanes = _allocate_parameters(count, _LANE_FIELDS)
    lanes["log_weight"] = random.normal(5.6, 0.6, count)
    lanes["weight_spread"] = random.uniform(0.6, 1.2, count)
    lanes["weight_drift"] = random.normal(0.05, 0.15, count)
    lanes["distance_km"] = random.lognormal(6.6, 0.7, count)
    lanes["delay_minutes"] = random.normal(-18, 8, count)
    lanes["phase_hours"] = random.uniform(0, 6, count)
    return lanes


def _draw_carriers(random: np.random.Generator, count: int) -> np.ndarray:
    carriers = _allocate_parameters(count, _CARRIER_FIELDS)
    carriers["log_weight"] = random.normal(0, 0.3, count)
    carriers["rate"] = random.lognormal(0, 0.2, count)
    carriers["minimum_charge"] = random.choice([45, 60, 75, 95], count)
    carriers["delay_minutes"] = random.normal(0, 8, count)
    carriers["express_share"] = random.uniform(0.05, 0.3, count)
    carriers["tariff_hour"] = random.uniform(0, DURATION_HOURS, count)
    carriers["tariff_factor"] = np.where(random.random(count) < 0.25, random.uniform(1.05, 1.4, count), 1)
    return carriers


def _draw_first_hours(random: np.random.Generator, count: int) -> np.ndarray:
    """5% of the keys, never one of the ten largest, appear partway through the data set."""
    is_new = (random.random(count) < 0.05) & (np.arange(count) >= 10)
    return np.where(is_new, random.uniform(0, DURATION_HOURS, count), -np.inf)


def _draw_sparse_pairs(
    random: np.random.Generator, lane_count: int, carrier_count: int
) -> tuple[np.ndarray, np.ndarray]:
    """Give each lane 3 to 30 distinct Zipf-drawn carriers."""
    candidates = random.choice(carrier_count, (lane_count, 64), p=compute_zipf_weights(carrier_count))
    candidates[:, 0] = np.where(np.arange(lane_count) == 0, 0, candidates[:, 0])  # One pair always exists.
    limits = random.integers(3, 31, lane_count).tolist()
    lane_carriers = [list(dict.fromkeys(row))[:limit] for row, limit in zip(candidates.tolist(), limits, strict=True)]
    lanes = np.repeat(np.arange(lane_count), [len(carriers) for carriers in lane_carriers])
    pairs = np.zeros(len(lanes), _PAIR_DTYPE)
    pairs["lane"], pairs["carrier"] = lanes, np.concatenate(lane_carriers)
    pairs["first_hour"] = np.maximum(
        _draw_first_hours(random, lane_count)[lanes], _draw_first_hours(random, carrier_count)[pairs["carrier"]]
    )
    pairs["rate"] = random.lognormal(0, 0.08, len(lanes))
    shares = 1 / (np.arange(len(lanes)) - np.searchsorted(lanes, lanes) + 1)
    return pairs, shares * (compute_zipf_weights(lane_count) / np.bincount(lanes, shares))[lanes]


@compile_kernel
def _compute_daily_cycle(hour: float) -> float:
    """A piecewise parabola with a 24-hour period and range [-1, 1]; cheaper than a sine."""
    position = 2 * (hour / 24 - math.floor(hour / 24)) - 1
    return 4 * position * (1 - abs(position))


@compile_kernel
def _compute_charge(weight: float, distance: float) -> float:
    """The tariff: the whole shipment gets a lower rate past each weight break, and heavy long hauls cost extra."""
    rate = 0.9 - 0.27 * (weight >= _FIRST_WEIGHT_BREAK_KG) - 0.23 * (weight >= _SECOND_WEIGHT_BREAK_KG)
    surcharge = 1 + 0.4 * ((weight >= _HEAVY_KG) & (distance >= _LONG_HAUL_KM))
    return (20 + rate * weight * math.sqrt(distance / 800)) * surcharge


@compile_kernel
def _choose_status(uniform: float, exception_share: float) -> int:
    if uniform > 1 - exception_share:
        return _EXCEPTION
    if uniform < 0.002:
        return _RETURNED
    return _DELIVERED + (uniform < 0.4) + (uniform < 0.12)


@compile_kernel
def _generate_columns(
    seed: int,
    row_indices: np.ndarray,
    arrival_hours: np.ndarray,
    pair_alias_table: np.ndarray,
    pairs: np.ndarray,
    lanes: np.ndarray,
    carriers: np.ndarray,
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the int64, text and float64 columns, each as [column, row] in schema order. NaN is NULL."""
    row_count = len(row_indices)
    integers = np.empty((2, row_count), np.int64)
    codes = np.empty((4, row_count), np.int32)
    doubles = np.empty((4, row_count), np.float64)
    # A separate loop lets the cache misses in the pair tables of consecutive rows overlap.
    row_pairs = np.empty(row_count, pairs.dtype)
    for row in range(row_count):
        row_pairs[row] = pairs[draw_index(derive_row_state(seed, row_indices[row]), 0, pair_alias_table)]
    for row in range(row_count):
        state = derive_row_state(seed, row_indices[row])
        hour = arrival_hours[row]
        if draw_uniform(state, 1) < _LATE_EVENT_SHARE:
            hour -= _MAX_LATENESS_HOURS * draw_uniform(state, 2) ** 3
        pair = row_pairs[row]
        stream = 100
        while pair["first_hour"] > hour:
            pair = pairs[draw_index(state, stream, pair_alias_table)]
            stream += 1
        lane, carrier = lanes[pair["lane"]], carriers[pair["carrier"]]
        cycle = _compute_daily_cycle(hour + lane["phase_hours"])
        progress = 2 * hour / (abs(hour) + DURATION_HOURS)
        is_incident = (lane["incident_start"] <= hour) & (hour < lane["incident_end"])

        weight_score = draw_normal(state, 3)
        log_weight = lane["log_weight"] + carrier["log_weight"] + lane["weight_drift"] * progress + 0.1 * cycle
        weight = min(np.rint(10 * math.exp(log_weight + lane["weight_spread"] * weight_score)) / 10, _FULL_LOAD_KG)
        if draw_uniform(state, 4) < 0.015:
            weight = _FULL_LOAD_KG
        piece_count = 1 + int(math.sqrt(weight) * 0.25 * max(1 + 0.6 * draw_normal(state, 5), 0.0) ** 2)
        detour = draw_normal(state, 6)
        distance = np.rint(10 * lane["distance_km"] * (1 + 0.04 * detour + 0.015 * detour * detour)) / 10

        service_uniform = draw_uniform(state, 7)
        is_express = service_uniform < carrier["express_share"] * (1 - 0.3 * weight_score)
        is_economy = (service_uniform > 0.75) & (not is_express)
        cost = _compute_charge(weight, distance) * carrier["rate"] * pair["rate"] * (1 + 0.06 * progress)
        cost *= (1 + 0.6 * is_express - 0.2 * is_economy) * (1 + 0.08 * draw_normal(state, 8))
        if hour >= carrier["tariff_hour"]:
            cost *= carrier["tariff_factor"]
        tail_uniform = draw_uniform(state, 9)
        if tail_uniform < 0.02:
            cost *= (tail_uniform / 0.02) ** -0.45  # A Pareto tail with index 2.2.
        cost = max(cost * (1 + 0.8 * is_incident), carrier["minimum_charge"])

        delay_score = draw_normal(state, 10)
        delay = lane["delay_minutes"] + carrier["delay_minutes"] + 10 * cycle + 3 * detour + distance / 200
        delay += (18 + distance / 150) * delay_score + 7 * max(delay_score, 0.0) ** 3
        delay += 45 * ((weight >= _HEAVY_KG) & (distance >= _LONG_HAUL_KM) & (piece_count >= _MANY_PIECES))
        if is_incident:
            delay += 60 + 240 * draw_uniform(state, 11)
        status = _choose_status(draw_uniform(state, 12), 0.02 + 0.25 * (delay > 90))
        if status == _RETURNED:
            cost = -0.5 * cost
        null_uniform = draw_uniform(state, 13)
        if null_uniform > 0.9 and not is_incident:
            delay = 0.0

        integers[0, row] = START_TIME_US + int(hour * HOUR_US)
        integers[1, row] = piece_count
        codes[0, row], codes[1, row], codes[2, row] = pair["lane"], pair["carrier"], status
        codes[3, row] = _STANDARD + _ECONOMY * is_economy + _EXPRESS * is_express
        doubles[0, row] = np.nan if null_uniform < 0.01 else weight
        doubles[1, row] = distance
        doubles[2, row] = np.nan if 0.008 < null_uniform < 0.03 else np.rint(100 * cost) / 100
        doubles[3, row] = np.nan if status == _PICKED_UP else np.rint(10 * delay) / 10 + 0.0
    return integers, codes, doubles
