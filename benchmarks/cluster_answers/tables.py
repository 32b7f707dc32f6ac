"""Four tables with planted structure. Rows are in the order of their arrival, and depend only on the seed."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

ROW_COUNT = 3_000_000
START_TIME = np.datetime64("2026-03-02T00:00:00", "us")
DAY_S = 86_400
DURATION_S = 14 * DAY_S
SQL_TYPES = {
    "timestamp[us]": "TIMESTAMP",
    "string": "TEXT",
    "double": "DOUBLE PRECISION",
    "int64": "BIGINT",
    "bool": "BOOLEAN",
    "decimal128(12, 2)": "NUMERIC(12, 2)",
}


def draw_zipf(random, value_count, exponent):
    weights = np.arange(1, value_count + 1) ** -exponent
    return random.choice(value_count, ROW_COUNT, p=weights / weights.sum())


def draw_mask(random, probability):
    return random.random(ROW_COUNT) < probability


def make_labels(prefix, codes):
    return pa.array([f"{prefix}{code}" for code in range(codes.max() + 1)]).take(codes)


def make_timestamps(seconds):
    return pa.array(START_TIME + (seconds * 1e6).astype("timedelta64[us]"))


def make_payments(random):
    """Rare huge values, signed values that cancel, NULL patterns, an incident, a step and dependent filters."""
    seconds = np.sort(random.random(ROW_COUNT)) * DURATION_S
    merchant, channel, country = draw_zipf(random, 600, 1.0), draw_zipf(random, 6, 1.2), draw_zipf(random, 40, 1.0)
    amount = random.lognormal(3.5, 0.8, ROW_COUNT)
    amount[random.choice(ROW_COUNT, 15, replace=False)] = 2e7
    amount[(merchant == 9) & draw_mask(random, 0.002)] = 9_000  # Large only for this merchant.
    amount[merchant == 4] *= 200
    risk = random.random(ROW_COUNT)
    latency = random.gamma(4, 25, ROW_COUNT)
    latency = np.where(np.isin(merchant, (2, 17, 80)), 20 + 180 * risk, latency)
    latency = np.where(np.isin(merchant, (5, 40)), 200 - 180 * risk, latency)
    latency[(channel == 1) & (np.abs(seconds - 5.5 * DAY_S - 300) < 240)] *= 60
    ledger = random.normal(0.3, 40, ROW_COUNT)
    transfers = random.choice(ROW_COUNT // 2, 400, replace=False) * 2
    ledger[transfers] = random.lognormal(11, 1, 400)
    ledger[transfers + 1] = -ledger[transfers]
    merchant[transfers + 1] = merchant[transfers]
    fee = np.where((risk > 0.613) & (risk < 0.617), 80.0, 1.0) + 4 * (seconds > 8.37 * DAY_S)
    is_fee_null = ((merchant % 7 == 3) & ~draw_mask(random, 0.001)) | ((country == 2) & (risk < 0.5))
    is_fee_null |= (seconds > 3 * DAY_S) & (seconds < 3.4 * DAY_S)
    delay_s = np.where(draw_mask(random, 1e-5), 300 * DAY_S, random.exponential(600, ROW_COUNT))
    return {
        "ts": make_timestamps(seconds),
        "merchant": make_labels("m", merchant),
        "channel": make_labels("ch", channel),
        "country": make_labels("co", country),
        "amount": amount,
        "ledger": ledger,
        "fee": pa.array(fee, mask=is_fee_null),
        "risk": risk,
        "latency": latency,
        "rate": np.where(draw_mask(random, 2e-5), 1e-4, random.uniform(0.5, 2, ROW_COUNT)),
        "settled_ts": make_timestamps(seconds + delay_s),
        "customer": draw_zipf(random, 400_000, 0.7),
    }


def make_telemetry(random):
    """Drift, late rows, a backfill, late and periodic groups, a Pareto tail and an almost constant column."""
    position = np.arange(ROW_COUNT) / ROW_COUNT
    seconds = position * DURATION_S
    site, firmware = draw_zipf(random, 200, 0.9), draw_zipf(random, 8, 1.0)
    is_late = draw_mask(random, 0.02)
    seconds = np.where(is_late, seconds * random.random(ROW_COUNT), seconds)
    is_backfill = (position > 0.8) & (position < 0.84)
    seconds[is_backfill] = 2 * DAY_S + random.random(is_backfill.sum()) * 5_000
    site[(seconds % DAY_S > 7_300) & (seconds % DAY_S < 7_900) & draw_mask(random, 0.5)] = 200
    site[(position > 0.97) & draw_mask(random, 0.3)] = 201
    site[(position > 0.3) & (position < 0.304)] = 202
    site[random.choice(ROW_COUNT, 100, replace=False)] = 203 + np.arange(100) // 2
    firmware[(position > 0.6) & (site % 5 == 0)] = 8
    temperature = 20 + 30 * position + 8 * np.sin(seconds / DAY_S * 2 * np.pi) + random.normal(0, 3, ROW_COUNT)
    temperature += 40 * is_backfill - 25 * is_late
    battery = random.uniform(0, 100, ROW_COUNT)
    battery[np.isin(site, (30, 90, 150)) & draw_mask(random, 0.9)] = 0.5
    voltage = np.full(ROW_COUNT, 12.0)
    voltage[draw_mask(random, 3e-4)] = 0
    voltage[(site == 3) & (battery > 49) & (battery < 51)] = 24
    return {
        "ts": make_timestamps(seconds),
        "site": make_labels("s", site),
        "firmware": make_labels("f", firmware),
        "temperature": temperature,
        "battery": battery,
        "voltage": voltage,
        "payload": (random.pareto(1.1, ROW_COUNT) + 1) * 100,
        "errors": np.where(draw_mask(random, 0.001 + 0.05 * is_late), random.geometric(0.02, ROW_COUNT), 0),
        "signal": pa.array(random.standard_t(1.5, ROW_COUNT) - 70, mask=(position < 0.45) | (battery < 5)),
        "device": random.integers(0, 20_000, ROW_COUNT) + (position * 200_000).astype(np.int64),
    }


def make_auctions(random):
    """Near ties among 300 groups, checkerboards that no marginal shows, a three-way interaction and rare refunds."""
    seconds = np.sort(random.random(ROW_COUNT)) * DURATION_S
    campaign = np.where(draw_mask(random, 0.9), random.integers(0, 300, ROW_COUNT), 300 + draw_zipf(random, 2500, 0.8))
    region, device = draw_zipf(random, 12, 0.7), draw_zipf(random, 4, 0.8)
    score, quality = random.random(ROW_COUNT), random.random(ROW_COUNT)
    is_diagonal = np.isin(campaign, (7, 77, 177)) | (region == 9)
    quality = np.where(is_diagonal, (quality + (score > 0.5)) / 2, quality)
    price = random.gamma(9, 1, ROW_COUNT) * np.where((score > 0.5) == (quality > 0.5), 1.5, 0.5)
    price[(region == 3) & (device == 2) & (campaign % 50 == 0)] *= 12
    margin = random.normal(2, 1, ROW_COUNT)
    margin[draw_mask(random, 2e-4)] = -8_000
    return {
        "ts": make_timestamps(seconds),
        "campaign": campaign,
        "region": make_labels("r", region),
        "device": make_labels("d", device),
        "score": score,
        "quality": quality,
        "price": price,
        "floor_price": price * np.where(draw_mask(random, 0.003 + 0.3 * (campaign == 11)), 1.01, 0.99),
        "margin": margin,
        "clicks": draw_mask(random, 0.01 + 0.2 * (score > 0.98)).astype(np.int64),
        "slot": random.integers(1, 21, ROW_COUNT),
        "visitor": random.integers(0, 900_000, ROW_COUNT),
    }


def make_meters(random):
    """Runs of identical rows, patterns in the row index, large offsets, point masses and outlying timestamps."""
    index = np.arange(ROW_COUNT)
    seconds = np.floor(index / ROW_COUNT * DURATION_S / 900) * 900 + draw_mask(random, 0.3) * 1e-6
    seconds[draw_mask(random, 1e-4)] = -56 * 365 * DAY_S
    seconds[draw_mask(random, 1e-5)] = 70 * 365 * DAY_S
    opening = 1e9 + random.uniform(0, 1e6, ROW_COUNT)
    usage = random.gamma(2, 0.01, ROW_COUNT) * np.where(index % 64 == 0, 5, 1)
    level = np.where(draw_mask(random, 0.4), 0.3, random.random(ROW_COUNT))
    level[draw_mask(random, 0.1)] = np.nextafter(0.3, 1)
    feeder = draw_zipf(random, 100, 0.8)
    columns = {
        "ts": make_timestamps(seconds),
        "feeder": pa.array(feeder * 10**15 + 1, mask=feeder == 2),
        "is_active": pa.array(index % 2 == 0, mask=index % 1000 == 999),
        "phase": index % 64,
        "opening": opening,
        "closing": opening + usage,
        "usage": usage,
        "level": level,
        "serial": 2**60 + random.integers(0, 1000, ROW_COUNT),
        "charge": pa.array(np.round(random.lognormal(2, 1, ROW_COUNT), 2)).cast(pa.decimal128(12, 2)),
        "tariff": make_labels("t", draw_zipf(random, 3000, 1.1)),
        "account": make_labels("account-", draw_zipf(random, 300_000, 0.5)),
    }
    source_index = np.where(index % 20_000 < 4_000, index // 2_000 * 2_000 + 1, index)
    return pa.table(columns).take(source_index)


def make_campaigns():
    """The table that `auctions` joins. It lacks every 13th campaign."""
    campaign = np.array([value for value in range(2800) if value % 13])
    multiplier = np.where(campaign % 400 == 399, 500.0, 1 + campaign % 5 / 10)
    return pa.table({"campaign_id": campaign, "agency": make_labels("a", campaign % 17), "multiplier": multiplier})


@dataclass(frozen=True)
class TableSpecification:
    seed: int
    make_columns: Callable
    group_columns: tuple[str, ...]
    measures: tuple[str, ...]
    filter_columns: tuple[str, ...]
    delete_condition: str

    def make_rows(self):
        return pa.table(self.make_columns(np.random.default_rng(self.seed)))


TABLES = {
    "payments": TableSpecification(
        7101,
        make_payments,
        ("merchant", "channel"),
        ("amount", "ledger", "fee", "latency"),
        ("risk", "latency", "amount", "rate"),
        "(risk > 0.8 AND latency > 110) OR merchant = 'm6' OR ledger < -100000",
    ),
    "telemetry": TableSpecification(
        7102,
        make_telemetry,
        ("site", "firmware"),
        ("temperature", "voltage", "payload", "errors", "signal"),
        ("battery", "temperature", "payload"),
        "(firmware = 'f1' AND battery < 70) OR payload > 20000",
    ),
    "auctions": TableSpecification(
        7103,
        make_auctions,
        ("campaign", "region", "device"),
        ("price", "margin", "clicks"),
        ("score", "quality", "price", "slot"),
        "price > floor_price AND score < 0.25",
    ),
    "meters": TableSpecification(
        7104,
        make_meters,
        ("feeder", "is_active"),
        ("usage", "charge", "level", "opening"),
        ("level", "usage", "phase", "opening"),
        "account LIKE '%7' OR (level = 0.3 AND phase < 20)",
    ),
}


def format_create_table(name, rows, options=""):
    columns = ", ".join(f"{field.name} {SQL_TYPES[str(field.type)]}" for field in rows.schema)
    return f"CREATE TABLE {name} ({columns})" + (f" WITH ({options})" if options else "")
