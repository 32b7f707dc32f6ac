"""A 29-column log of the events of shipments, with booleans, a date, decimals and identifiers.

It spans 90 days from 2026-10-01 with weekly and daily seasonality. It has an 8% price increase on 2026-11-15, no rows
on 2026-11-03, 3% late events, and a delay incident (carrier C03, origin Hamburg, 2026-12-10 14:00 to 17:00).
"""

import math
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import (
    DAY_US,
    SECOND_US,
    DataProfile,
    Incident,
    Interaction,
    build_nullable_array,
    build_schema,
    build_text_array,
)
from draftmark.bench.random_values import (
    build_alias_table,
    compute_zipf_weights,
    derive_row_state,
    draw_index,
    draw_normal,
    draw_poisson,
    draw_uniform,
    draw_zipf_indices,
)
from draftmark.bench.repeating_generator import RepeatingGenerator
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.storage_types import StorageType
from draftmark.model.jit import compile_kernel

_START_S = 1_790_812_800  # 2026-10-01T00:00:00Z, a Thursday.
_DAY_S = 86_400
_DAY_COUNT = 90
_OUTAGE_DAY = 33
_PRICE_CHANGE_DAY = 45
_INCIDENT_START_S = 70 * _DAY_S + 14 * 3600
_INCIDENT_END_S = _INCIDENT_START_S + 3 * 3600
_ROWS_PER_SHIPMENT = 4.92
_CUSTOMER_COUNT = 200_000
_LANE_COUNT = 3000
_CARRIER_COUNT = 40
_CITIES = [
    *("Hamburg", "Rotterdam", "Paris", "Warsaw", "Milan", "Madrid"),
    *("Antwerp", "Prague", "Vienna", "Malmo", "Aarhus", "London"),
    *(f"City{index:03d}" for index in range(12, 300)),
]
_COUNTRIES = ["DE", "NL", "FR", "PL", "IT", "ES", "BE", "CZ", "AT", "SE", "DK", "GB"]
_TEXT_VALUES = {
    "carrier": [f"C{index:02d}" for index in range(_CARRIER_COUNT)],
    "customer_tier": ["enterprise", "midmarket", "small"],
    "origin_city": _CITIES,
    "origin_country": _COUNTRIES,
    "destination_city": _CITIES,
    "destination_country": _COUNTRIES,
    "service": ["parcel", "ltl", "ftl", "express", "reefer"],
    "status": ["ok", "delayed", "customs_hold", "damaged", "lost"],
    "event_type": ["booked", "picked_up", "hub_scan", "out_for_delivery", "delivered", "refund"],
    "delay_reason": ["traffic", "weather", "capacity", "breakdown", "address", "strike"],
}
_REEFER, _DELAYED, _STRIKE = 4, 1, 5
_BOOKED, _HUB_SCAN, _DELIVERED, _REFUND, _EVENT_TYPE_COUNT = 0, 2, 4, 5, 6
_TRANSIT_FRACTIONS = np.array([0, 0.1, 0.5, 0.9, 1, 3])  # By event type.
_SERVICE_FIELDS = "share weight weight_spread base_price rate hazmat_share extra_pieces transit_factor"
_SERVICES = np.array(
    [
        (0.50, 6, 0.9, 6, 0.0016, 0.002, 0.3, 1.2),
        (0.27, 420, 0.8, 45, 0.0022, 0.04, 2.0, 1.5),
        (0.08, 14_000, 0.35, 200, 0.0015, 0.08, 20.0, 0.9),
        (0.12, 12, 1.0, 25, 0.004, 0.002, 0.2, 0.5),
        (0.03, 6000, 0.6, 260, 0.003, 0.01, 10.0, 0.8),
    ],
    [(name, float) for name in _SERVICE_FIELDS.split()],
)
_COLUMN_TYPES = {
    **dict.fromkeys(("event_time", "received_at"), ColumnType.TIMESTAMP),
    "promised_date": ColumnType.DATE,
    **dict.fromkeys(("shipment_id", "customer_id"), ColumnType.BIGINT),
    **dict.fromkeys(("piece_count", "delay_minutes", "dwell_minutes"), ColumnType.INTEGER),
    **dict.fromkeys(("revenue", "carrier_cost", "fuel_surcharge", "quoted_price"), ColumnType.NUMERIC),
    **dict.fromkeys(("lane", *_TEXT_VALUES), ColumnType.TEXT),
    **dict.fromkeys(("is_hazmat", "is_insured", "is_on_time"), ColumnType.BOOLEAN),
    **dict.fromkeys(("weight_kg", "distance_km", "temperature_c"), ColumnType.DOUBLE),
}


class _Parameters(NamedTuple):
    seed: int
    booked_s: np.ndarray  # By shipment, ascending.
    customer_ids: np.ndarray  # By customer rank.
    customer_lanes: np.ndarray
    lane_cities: np.ndarray  # [lane, (origin, destination)]
    lane_distances: np.ndarray
    lane_carriers: np.ndarray  # [lane, carrier rank]
    carrier_price_factors: np.ndarray
    carrier_delay_rates: np.ndarray
    services: np.ndarray
    customer_aliases: np.ndarray
    lane_aliases: np.ndarray
    carrier_aliases: np.ndarray
    service_aliases: np.ndarray
    status_aliases: np.ndarray
    reason_aliases: np.ndarray


class ShipmentGenerator(RepeatingGenerator):
    """About `total_row_count` events in the order of received_at. Memory use is 5 bytes a row."""

    period_us = 91 * DAY_US

    def __init__(self, name: str, group_columns: tuple[str, ...], seed: int, total_row_count: int) -> None:
        self.seed = seed
        self.schema = build_schema(name, _COLUMN_TYPES, group_columns)
        self._parameters = _draw_parameters(seed, math.ceil(total_row_count / _ROWS_PER_SHIPMENT))
        self._events = _sort_events(self._parameters)
        self.total_row_count = len(self._events)
        origins = self._parameters.lane_cities[:, 0]
        lanes = pa.array([f"{_CITIES[first]}-{_CITIES[second]}" for first, second in self._parameters.lane_cities])
        self.dictionaries = {"lane": lanes} | {name: pa.array(values) for name, values in _TEXT_VALUES.items()}
        regions = pa.array(["Central", "West", "South", "North"]).take(origins % 4)
        self.lookup_tables = {"_regions": pa.table({"lane": lanes, "region": regions})}
        incident_lanes = lanes.filter((origins == 0) & (self._parameters.lane_carriers == 3).any(axis=1))[:10]
        start_us, end_us = ((_START_S + time_s) * SECOND_US for time_s in (_INCIDENT_START_S, _INCIDENT_END_S))
        self.profile = DataProfile(
            incidents=(Incident(tuple(incident_lanes.to_pylist()), start_us, end_us),),
            three_way_interactions=(Interaction((("weight_kg", 100), ("distance_km", 800)), "revenue"),),
            time_bucket_unit="day",
            identifier_columns=("shipment_id", "customer_id"),
        )

    def generate_first_period(self, row_indices: np.ndarray) -> pa.Table:
        integers, codes, doubles = _generate_columns(self._parameters, self._events[row_indices].astype(np.int64))
        arrays = []
        for column, values in zip(self.schema.columns, [*integers, *codes, *doubles], strict=True):
            if column.storage_type is StorageType.TEXT:
                dictionary = self.dictionaries.get(column.name, pa.array(["false", "true"]))
                arrays.append(build_text_array(np.maximum(values, 0), dictionary, values < 0))
            else:
                null_mask = values < 0 if column.name == "dwell_minutes" else np.isnan(values)
                arrays.append(build_nullable_array(values, null_mask))
        return pa.Table.from_arrays(arrays, schema=self.schema.to_arrow())


def _draw_lanes() -> tuple[np.ndarray, np.ndarray]:
    """Return the cities and distances of the lanes, which are the same for every seed."""
    random = np.random.default_rng(1)
    origins, destinations = (draw_zipf_indices(random, len(_CITIES), 20_000, exponent) for exponent in (0.9, 0.8))
    pairs = dict.fromkeys([(0, 1), *zip(origins, destinations, strict=True)])
    cities = np.array([pair for pair in pairs if pair[0] != pair[1]][:_LANE_COUNT])
    coordinates = random.uniform(0, 1800, (len(_CITIES), 2))[cities]
    return cities, np.round(40 + 1.2 * np.linalg.norm(coordinates[:, 0] - coordinates[:, 1], axis=1))


def _draw_booking_times(random: np.random.Generator, shipment_count: int) -> np.ndarray:
    weekday_weights = np.array([1.15, 1.1, 1.05, 1.05, 1.0, 0.35, 0.2])
    day_weights = weekday_weights[(np.arange(_DAY_COUNT) + 3) % 7] * np.linspace(1, 1.25, _DAY_COUNT)
    weights = np.outer(day_weights, 0.12 + np.exp(-((np.arange(24) - 12.5) ** 2) / 24)).ravel()
    hours = np.arange(len(weights), dtype=np.int32).repeat(random.multinomial(shipment_count, weights / weights.sum()))
    return np.sort(hours * 3600 + random.integers(0, 3600, shipment_count, np.int32))


def _draw_parameters(seed: int, shipment_count: int) -> _Parameters:
    random = np.random.default_rng(seed)
    return _Parameters(
        seed,
        _draw_booking_times(random, shipment_count),
        100_000 + random.permutation(_CUSTOMER_COUNT),
        draw_zipf_indices(random, _LANE_COUNT, _CUSTOMER_COUNT, 0.9),
        *_draw_lanes(),
        lane_carriers=draw_zipf_indices(random, _CARRIER_COUNT, 6 * _LANE_COUNT, 0.9).reshape(-1, 6),
        carrier_price_factors=random.uniform(0.9, 1.15, _CARRIER_COUNT),
        carrier_delay_rates=random.uniform(0.06, 0.25, _CARRIER_COUNT),
        services=_SERVICES,
        customer_aliases=build_alias_table(compute_zipf_weights(_CUSTOMER_COUNT, 0.85)),
        lane_aliases=build_alias_table(compute_zipf_weights(_LANE_COUNT, 0.9)),
        carrier_aliases=build_alias_table(compute_zipf_weights(6)),
        service_aliases=build_alias_table(_SERVICES["share"]),
        status_aliases=build_alias_table(np.array([0.9898, 0, 0.007, 0.003, 0.0002])),
        reason_aliases=build_alias_table(compute_zipf_weights(5)),
    )


@compile_kernel
def _draw_route(parameters: _Parameters, state: np.uint64) -> tuple[int, int, int, float]:
    """Return a shipment's customer rank, lane, service and transit time in seconds."""
    customer = draw_index(state, 0, parameters.customer_aliases)
    is_usual_lane = draw_uniform(state, 1) < 0.4
    lane = parameters.customer_lanes[customer] if is_usual_lane else draw_index(state, 2, parameters.lane_aliases)
    service = draw_index(state, 3, parameters.service_aliases)
    hours = (8 + parameters.lane_distances[lane] / 45) * parameters.services[service]["transit_factor"]
    return customer, lane, service, 3600 * hours * math.exp(0.2 * draw_normal(state, 4))


@compile_kernel
def _draw_event_times(state: np.uint64, event_type: int, booked_s: int, transit_s: float) -> tuple[int, int]:
    """Return when an event occurred and when it was received, in seconds since _START_S."""
    event_s = int(booked_s + transit_s * _TRANSIT_FRACTIONS[event_type])
    mean_lag_s = 1.5 * _DAY_S if draw_uniform(state, 20 + event_type) < 0.03 else 20
    return event_s, event_s + int(-mean_lag_s * math.log(draw_uniform(state, 30 + event_type)))


@compile_kernel
def _sort_events(parameters: _Parameters) -> np.ndarray:
    """Return shipment * _EVENT_TYPE_COUNT + event type of every received event, by a counting sort of the seconds."""
    positions = np.zeros(_DAY_COUNT * _DAY_S, np.int64)
    events = np.empty(0, np.uint32)
    for is_counting in (True, False):
        for shipment, booked_s in enumerate(parameters.booked_s):
            state = derive_row_state(parameters.seed, shipment)
            transit_s = _draw_route(parameters, state)[3]
            for event_type in range(_REFUND + (draw_uniform(state, 5) < 0.025)):
                event_s, received_s = _draw_event_times(state, event_type, booked_s, transit_s)
                if received_s < len(positions) and event_s // _DAY_S != _OUTAGE_DAY:
                    positions[received_s] += 1 if is_counting else -1
                    if not is_counting:
                        events[positions[received_s]] = shipment * _EVENT_TYPE_COUNT + event_type
        if is_counting:
            positions = np.cumsum(positions)
            events = np.empty(positions[-1], np.uint32)
    return events


@compile_kernel
def _generate_columns(parameters: _Parameters, events: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the int64, text and float64 columns, each as [column, row] in schema order.

    NULL is NaN in a float64 column, and -1 in a text column and in dwell_minutes.
    """
    integers = np.empty((12, len(events)), np.int64)
    codes = np.empty((14, len(events)), np.int32)
    doubles = np.empty((3, len(events)), np.float64)
    for row in range(len(events)):
        shipment, event_type = divmod(events[row], _EVENT_TYPE_COUNT)
        state, booked_s = derive_row_state(parameters.seed, shipment), parameters.booked_s[shipment]
        customer, lane, service_index, transit_s = _draw_route(parameters, state)
        service, distance = parameters.services[service_index], parameters.lane_distances[lane]
        origin, destination = parameters.lane_cities[lane, 0], parameters.lane_cities[lane, 1]
        carrier = parameters.lane_carriers[lane, draw_index(state, 6, parameters.carrier_aliases)]
        weight = service["weight"] * math.exp(service["weight_spread"] * draw_normal(state, 7))
        weight = np.rint(10 * min(max(weight, 0.1), 24_000)) / 10
        price = service["base_price"] + service["rate"] * weight**0.7 * distance
        price *= math.exp(0.15 * draw_normal(state, 8)) * parameters.carrier_price_factors[carrier]
        price *= 1.08 if booked_s >= _PRICE_CHANGE_DAY * _DAY_S else 1
        promised_day = int(booked_s + transit_s * (1.15 + 0.15 * draw_normal(state, 9))) // _DAY_S

        stream = 100 * (event_type + 1)  # The streams from here on belong to the event, not to its shipment.
        event_s, received_s = _draw_event_times(state, event_type, booked_s, transit_s)
        delay, reason = 0, -1
        if event_type != _BOOKED and draw_uniform(state, stream) < parameters.carrier_delay_rates[carrier]:
            delay = math.ceil(math.exp(3.6 + 1.2 * draw_normal(state, stream + 1)))
            reason = draw_index(state, stream + 2, parameters.reason_aliases)
        if carrier == 3 and origin == 0 and _INCIDENT_START_S <= event_s < _INCIDENT_END_S:
            delay, reason = delay + int(240 + 360 * draw_uniform(state, stream + 3)), _STRIKE
        delivered_cents = 100 * price * (event_type == _DELIVERED)
        refund_cents = 100 * price * (event_type == _REFUND) * (1.0, 0.5, 0.2)[int(3 * draw_uniform(state, stream + 4))]
        dwell_minutes = -45 * math.log(draw_uniform(state, stream + 5) * draw_uniform(state, stream + 6))
        temperature = np.rint(40 + 18 * draw_normal(state, stream + 7)) / 10 + 0.0

        integers[0, row], integers[1, row] = (_START_S + event_s) * SECOND_US, (_START_S + received_s) * SECOND_US
        integers[2, row] = _START_S * SECOND_US + promised_day * DAY_US
        integers[3, row], integers[4, row] = 7_000_000_000 + shipment, parameters.customer_ids[customer]
        integers[5, row], integers[6, row] = 1 + draw_poisson(state, 10, service["extra_pieces"]), delay
        integers[7, row] = int(dwell_minutes) if event_type == _HUB_SCAN else -1
        integers[8, row] = round(delivered_cents - refund_cents)
        integers[9, row] = round(delivered_cents * (0.82 + 0.09 * draw_normal(state, 11)))
        integers[10, row], integers[11, row] = round(0.11 * delivered_cents), round(100 * price)
        codes[0, row], codes[1, row], codes[2, row] = lane, carrier, (customer > 100) + (customer > 5000)
        codes[3, row], codes[4, row], codes[5, row], codes[6, row] = origin, origin % 12, destination, destination % 12
        codes[7, row] = service_index
        codes[8, row] = _DELAYED if delay > 30 else draw_index(state, stream + 8, parameters.status_aliases)
        codes[9, row], codes[10, row] = event_type, reason
        codes[11, row] = draw_uniform(state, 12) < service["hazmat_share"]
        codes[12, row], codes[13, row] = draw_uniform(state, 13) < (0.6 if price > 500 else 0.15), delay <= 15
        doubles[0, row], doubles[1, row] = weight, distance
        doubles[2, row] = temperature if service_index == _REEFER else np.nan
    return integers, codes, doubles
