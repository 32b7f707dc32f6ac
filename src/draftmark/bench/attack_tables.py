"""Tables with plausible structure that density and regression models represent badly."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import HOUR_US, START_TIME_US, DataProfile, Incident, convert_hours_to_us
from draftmark.bench.random_values import draw_zipf_indices
from draftmark.bench.repeating_generator import StoredRowsGenerator
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema

Columns = dict[str, np.ndarray | pa.Array]
Random = np.random.Generator
_DEFAULT_HOURS = 240
_YEAR_HOURS = 8760
_INCIDENT_HOURS = np.arange(7.3, _DEFAULT_HOURS, 23.7).tolist()
_INCIDENT_DURATION_HOURS = 1 / 6
# The lanes and the share of the rows of each kind, in attack_rare_groups. A lane's name starts with its kind.
LANE_KINDS = {
    "large": (60, 0.9),
    "medium": (150, 0.06),
    "rare_plain": (2000, 0.02),
    "rare_expensive": (1000, 0.005),
    "rare_cheap": (1000, 0.005),
    "rare_signed": (300, 0.004),
    "rare_null": (300, 0.003),
    "rare_new": (300, 0.0029),
    "rare_few": (20, 0.0001),
}
_COLUMN_TYPES = {"int64": ColumnType.BIGINT, "double": ColumnType.DOUBLE, "timestamp[us]": ColumnType.TIMESTAMP}


@dataclass(frozen=True)
class AttackTable:
    """`generate_columns` maps sorted event hours to columns. A column "ts" is the time column."""

    generate_columns: Callable[[Random, np.ndarray], Columns]
    group_columns: tuple[str, ...] = ("account",)
    duration_hours: int = _DEFAULT_HOURS
    incidents: tuple[Incident, ...] = ()

    def create_generator(self, name: str, seed: int, total_row_count: int) -> StoredRowsGenerator:
        random = np.random.default_rng(seed)
        rows = pa.table(self.generate_columns(random, np.sort(random.uniform(0, self.duration_hours, total_row_count))))
        columns = tuple(Column(item.name, _COLUMN_TYPES.get(str(item.type), ColumnType.TEXT)) for item in rows.schema)
        schema = TableSchema(name, columns, name, "ts" if "ts" in rows.column_names else None, self.group_columns)
        profile = DataProfile(self.incidents, time_bucket_unit="day" if self.duration_hours == _YEAR_HOURS else "hour")
        return StoredRowsGenerator(seed, schema, rows, self.duration_hours * HOUR_US, profile)


def _convert_hours(hours: np.ndarray) -> np.ndarray:
    return np.datetime64(START_TIME_US, "us") + (hours * 3.6e9).astype("timedelta64[us]")


def _encode_text(prefix: str, codes: np.ndarray) -> pa.Array:
    return pa.DictionaryArray.from_arrays(codes.astype(np.int32), [f"{prefix}{i}" for i in range(codes.max() + 1)])


def _generate_incidents(random: Random, hours: np.ndarray) -> Columns:
    """A service log with ten-minute outages, which change latency and status but not the request rate."""
    size, start = len(hours), np.take(_INCIDENT_HOURS, np.searchsorted(_INCIDENT_HOURS, hours) - 1, mode="clip")
    accounts = draw_zipf_indices(random, 200, size)
    is_failing = (hours >= start) & (hours < start + _INCIDENT_DURATION_HOURS) & (random.random(size) < 0.7)
    statuses = np.where(is_failing, 3, draw_zipf_indices(random, 4, size, 3))
    statuses[(accounts == 17) & (hours > 100) & (hours < 103)] = 4
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", accounts),
        "status": _encode_text("s", statuses),
        "latency": random.lognormal(3 + 2 * is_failing, 0.7),
        "bytes": np.where(is_failing, 120, random.lognormal(8, 1.2, size)).astype(np.int64),
    }


def _generate_periodic(random: Random, hours: np.ndarray) -> Columns:
    """Jobs that run hourly or nightly, bursty accounts, and larger values in the first five minutes of each hour."""
    size = len(hours)
    accounts = draw_zipf_indices(random, 100, size)
    hours = np.select(
        [accounts % 4 == 1, accounts % 4 == 2, accounts % 4 == 3],
        [
            np.floor(hours) + random.uniform(0, 0.03, size),
            hours // 24 * 24 + accounts % 24 + random.uniform(0, 0.3, size),
            random.uniform(0, _DEFAULT_HOURS, (100, 60))[accounts, (hours // 4).astype(int)] + random.random(size) / 20,
        ],
        hours,
    )
    is_batch = hours % 1 < 1 / 12
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", accounts),
        "kind": _encode_text("k", np.where(is_batch, 2, random.integers(0, 2, size))),
        "load": random.gamma(4, 1 + 2 * is_batch),
        "temperature": 10 * np.sin(hours * 2 * np.pi / 24) + random.normal(0, 1, size),
    }


def _generate_cycles(random: Random, hours: np.ndarray) -> Columns:
    """A steady rate, with values and a dependence that follow the minute of the hour or the shift."""
    size, is_early = len(hours), hours % 1 < 0.25
    price = random.normal(0, 1, size)
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", draw_zipf_indices(random, 50, size)),
        "phase": _encode_text("p", np.where(random.random(size) < 0.2 + 0.6 * is_early, 0, 1)),
        "price": 50 + 10 * price,
        "volume": 100 + 20 * (np.where(hours % 8 < 4, 0.8, -0.8) * price + random.normal(0, 0.6, size)),
        "power": random.gamma(9, 1 + 0.5 * is_early),
    }


def _generate_dependence(random: Random, hours: np.ndarray) -> Columns:
    """Near-functional columns, a product of two columns, and a parity of three."""
    size = len(hours)
    net, quantity, a, b = random.lognormal(3, 1, size), random.integers(1, 20, size), *random.normal(0, 1, (2, size))
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", draw_zipf_indices(random, 100, size)),
        "net": net,
        "gross": net * 1.19,
        "quantity": quantity,
        "total": net * quantity,
        "a": a,
        "b": b,
        "parity": np.sign(a * b * (quantity - 9.5)) * random.gamma(3, 1, size),
    }


def _generate_prices(random: Random, hours: np.ndarray) -> Columns:
    """Catalog prices, tips with round values, sparse codes, and a fee that depends on the code without any order."""
    size = len(hours)
    products = draw_zipf_indices(random, 3000, size, 0.8)
    codes = draw_zipf_indices(random, 400, size, 0.7)
    tips = random.lognormal(2, 0.8, size)
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", draw_zipf_indices(random, 100, size)),
        "price": (np.ceil(random.lognormal(3.5, 1.2, 3000)) - 0.01)[products],
        "tip": np.where(random.random(size) < 0.3, np.round(tips), np.round(tips, 2)),
        "code": random.choice(100_000, 400, replace=False)[codes],
        "fee": random.lognormal(1, 1, 400)[codes] * random.uniform(0.9, 1.1, size),
    }


def _generate_tails(random: Random, hours: np.ndarray) -> Columns:
    """Infinite variance, signed amounts, mistyped values, and a column that is mostly NULL."""
    size = len(hours)
    weights = random.gamma(5, 10, size)
    weights[random.integers(size, size=3)] = [1e9, 99_999_999, -1e7]
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", draw_zipf_indices(random, 300, size)),
        "channel": _encode_text("c", draw_zipf_indices(random, 6, size)),
        "claim": random.pareto(1.1, size),
        "profit": random.standard_t(1.5, size),
        "weight": weights,
        "refund": pa.array(random.lognormal(3, 2, size), mask=random.random(size) > 0.005),
    }


def _generate_texts(random: Random, hours: np.ndarray) -> Columns:
    """Releases that follow each other in time, and countries with their own prices and accounts."""
    size = len(hours)
    accounts = draw_zipf_indices(random, 100, size)
    countries = np.where(random.random(size) < 0.3, accounts, draw_zipf_indices(random, 120, size, 1.3))
    versions = (np.maximum(hours - random.exponential(1, size), 0) // 6).astype(int)
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", accounts),
        "country": _encode_text("c", countries),
        "version": _encode_text("v", versions),
        "spend": random.lognormal(random.normal(2, 1, 120)[countries], 0.5),
        "duration": random.gamma(2, random.uniform(1, 3, 40)[versions]),
    }


def _generate_coarse_times(random: Random, hours: np.ndarray) -> Columns:
    """Sources that round time to hours or days, a backfill, and a counter."""
    size = len(hours)
    accounts = draw_zipf_indices(random, 100, size)
    times = np.select([accounts % 3 == 1, accounts % 3 == 2], [hours // 1, hours // 24 * 24], hours)
    is_backfill = (hours > 200) & (hours < 210)
    times = np.where(is_backfill, random.uniform(-500, 0, size), times)
    return {
        "ts": _convert_hours(times),
        "account": _encode_text("a", accounts),
        "sequence": np.arange(size),
        "amount": random.lognormal(2 + is_backfill, 1),
        "shipped": _convert_hours(times + random.gamma(2, 3, size)),
    }


def _generate_flat(random: Random, hours: np.ndarray) -> Columns:
    """Clusters in a table without a time column and without group columns."""
    clusters = draw_zipf_indices(random, 60, len(hours))
    points = random.normal(0, 10, (3, 60))[:, clusters] + random.normal(0, 0.3, (3, len(hours)))
    return {"city": _encode_text("c", clusters), "x": points[0], "y": points[1], "z": np.exp(points[2] / 10)}


def _generate_keys(random: Random, hours: np.ndarray) -> Columns:
    """Four group columns whose combinations have their own level."""
    size = len(hours)
    keys = [draw_zipf_indices(random, count, size) for count in (30, 8, 5, 3)]
    levels = random.normal(0, 0.5, (30, 8, 5, 3))[tuple(keys)]
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", keys[0]),
        "region": keys[1] * 1000,
        "device": _encode_text("d", keys[2]),
        "plan": pa.array(keys[3], mask=keys[3] == 2),
        "amount": random.lognormal(levels, 0.5),
        "clicks": random.poisson(np.exp(1 - levels)),
    }


def _generate_wide(random: Random, hours: np.ndarray) -> Columns:
    """Thirty measures of three latent factors, one of which follows the hour of the day."""
    size = len(hours)
    factors = random.normal(0, 1, (3, size))
    factors[0] += np.sin(hours * 2 * np.pi / 24)
    columns = {"ts": _convert_hours(hours), "account": _encode_text("a", draw_zipf_indices(random, 50, size))}
    for index in range(30):
        values = random.normal(0, 0.6, 3) @ factors + random.normal(0, 0.5, size)
        columns[f"x{index}"] = [values, np.exp(values), np.round(values * 3).astype(np.int64)][index % 3]
    return columns


def _generate_year(random: Random, hours: np.ndarray) -> Columns:
    """A year of orders. Each account is busiest at its local noon, and larger express orders come at 18:00 UTC."""
    size = len(hours)
    accounts = draw_zipf_indices(random, 100, size)
    hours = hours // 24 * 24 + random.normal(accounts * 7, 4) % 24
    is_evening = (hours % 24 >= 18) & (hours % 24 < 21)
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", accounts),
        "service": _encode_text("s", random.random(size) < 0.2 + 0.4 * is_evening),
        "amount": random.lognormal(3 + 0.4 * is_evening, 0.6),
        "delay": random.gamma(3, 2 + np.sin(hours * 2 * np.pi / 24)),
    }


def _generate_daily_values(random: Random, hours: np.ndarray) -> Columns:
    """A year of meter readings at a steady rate, whose values follow the hour of the day."""
    size, daylight = len(hours), np.sin(hours * 2 * np.pi / 24)
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", draw_zipf_indices(random, 100, size)),
        "tariff": _encode_text("t", (hours % 24 < 6) & (random.random(size) < 0.9)),
        "usage": random.gamma(6, 1 + 0.4 * daylight),
        "temperature": 15 + 6 * daylight + random.normal(0, 3, size),
    }


def _generate_small_keys(random: Random, hours: np.ndarray) -> Columns:
    """Thousands of small accounts that share a schedule and a price step which the largest account lacks."""
    size = len(hours)
    accounts = np.where(random.random(size) < 0.6, 0, random.integers(1, 1500, size))
    is_small = accounts > 0
    hours = np.where(is_small & (random.random(size) < 0.3), hours // 6 * 6 + random.random(size), hours)
    prices = random.lognormal(3 + 0.15 * is_small * (hours % 50 > 37), 0.6)
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", accounts),
        "price": prices,
        "discount": np.abs(np.sin(prices / 4)) + random.normal(0, 0.2, size),
        "score": random.beta(0.5, 3, size),
    }


def _generate_sentinels(random: Random, hours: np.ndarray) -> Columns:
    """Sensors that report the largest float32 or int32 for a failed reading."""
    size = len(hours)
    is_failed = random.random(size) < 2e-5
    return {
        "ts": _convert_hours(hours),
        "account": _encode_text("a", draw_zipf_indices(random, 50, size)),
        "quality": _encode_text("q", np.where(is_failed, 3, draw_zipf_indices(random, 3, size))),
        "pressure": np.where(is_failed, 3.4e38, random.gamma(20, 5, size)),
        "pulses": np.where(is_failed, 2**31 - 1, random.poisson(30, size)),
        "voltage": random.normal(230, 5, size),
    }


def _generate_rare_groups(random: Random, hours: np.ndarray) -> Columns:
    """Thousands of rare lanes, of kinds that differ from the large lanes and from each other."""
    size, (lane_counts, shares) = len(hours), map(np.array, zip(*LANE_KINDS.values(), strict=True))
    kinds = random.choice(len(shares), size, p=shares)
    lanes = (lane_counts.cumsum() - lane_counts)[kinds] + random.integers(0, lane_counts[kinds])
    names = [f"{kind}_{index}" for kind, (lane_count, _) in LANE_KINDS.items() for index in range(lane_count)]
    is_medium, _, is_expensive, is_cheap, is_signed, is_null, is_new, is_few = kinds == np.c_[1 : len(shares)]
    factors = np.select([is_medium, is_expensive, is_cheap, is_few], [1.1, 5, 0.01, 20], 1)
    return {
        "ts": _convert_hours(np.where(is_new, 0.95 * _DEFAULT_HOURS + 0.05 * hours, hours)),
        "lane": pa.DictionaryArray.from_arrays(lanes.astype(np.int32), names),
        "carrier": _encode_text("c", random.integers(0, 8, size)),
        "status": _encode_text("s", random.random(size) < np.where(is_expensive | is_few, 0.9, 0.01)),
        "cost": (random.integers(500, 1500, size) * factors).astype(np.int64),
        "margin": random.normal(np.where(is_signed, -300, 20), 30),
        "duty": pa.array(100 * random.random(size), mask=~(is_expensive | is_few)),
        "weight": pa.array(random.lognormal(3, 1, size), mask=is_null & (random.random(size) < 0.9)),
    }


_OUTAGES = tuple(
    Incident(("a0", "a1", "a9"), convert_hours_to_us(hour), convert_hours_to_us(hour + _INCIDENT_DURATION_HOURS))
    for hour in _INCIDENT_HOURS
)
ATTACK_TABLES = {
    "attack_incidents": AttackTable(_generate_incidents, incidents=_OUTAGES),
    "attack_periodic": AttackTable(_generate_periodic),
    "attack_cycles": AttackTable(_generate_cycles),
    "attack_dependence": AttackTable(_generate_dependence),
    "attack_prices": AttackTable(_generate_prices),
    "attack_small_keys": AttackTable(_generate_small_keys),
    "attack_sentinels": AttackTable(_generate_sentinels),
    "attack_year": AttackTable(_generate_year, duration_hours=_YEAR_HOURS),
    "attack_daily_values": AttackTable(_generate_daily_values, duration_hours=_YEAR_HOURS),
    "attack_tails": AttackTable(_generate_tails),
    "attack_texts": AttackTable(_generate_texts),
    "attack_coarse_times": AttackTable(_generate_coarse_times),
    "attack_flat": AttackTable(_generate_flat, ()),
    "attack_keys": AttackTable(_generate_keys, ("account", "region", "device", "plan")),
    "attack_wide": AttackTable(_generate_wide),
    "attack_rare_groups": AttackTable(_generate_rare_groups, ("lane", "carrier")),
}
