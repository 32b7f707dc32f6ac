"""Tables with the structure of real data: sessions, random walks, tariffs, counters and life cycles."""

import numpy as np
import pyarrow as pa

from draftmark.bench.attack_tables import AttackTable
from tests.model.awkward_tables import convert_hours
from tests.model.model_helpers import draw_zipf, encode_text


def generate_sessions(random, hours):
    """Page views in sessions of heavy-tailed length, which share a user, a site and a latency level."""
    size = len(hours)
    lengths = np.minimum(random.pareto(1.5, size // 4) * 4 + 1, 3000).astype(int)
    sessions, users = np.repeat(np.arange(len(lengths)), lengths)[:size], draw_zipf(random, 100_000, len(lengths), 0.7)
    countries, usual_sites = draw_zipf(random, 80, 100_000, 1.2)[users], draw_zipf(random, 2000, 100_000)[users]
    sites = np.where(random.random(len(users)) < 0.5, usual_sites, draw_zipf(random, 2000, len(users)))
    starts = 24 * random.integers(0, 10, len(users)) + random.normal(5 * countries, 3) % 24
    hours = starts[sessions] + random.exponential(0.1, size)
    sessions, hours, pages = sessions[hours.argsort()], np.sort(hours), draw_zipf(random, 300, size)
    is_bot = lengths[sessions] > 300
    is_error = random.random(size) < 0.01 + 0.3 * is_bot
    return {
        "ts": convert_hours(hours),
        "account": encode_text(sites[sessions]),
        "country": encode_text(countries[sessions]),
        "browser": encode_text(np.where(is_bot, 7, draw_zipf(random, 7, 100_000)[users][sessions])),
        "page": encode_text(pages),
        "status": np.where(is_error, 500, 200),
        "width": random.choice([360, 390, 414, 768, 1280, 1366, 1920, 2560], 100_000)[users][sessions],
        "latency": random.lognormal(random.normal(4 + countries % 3 * 0.4, 0.6)[sessions], 0.4),
        "size": (random.lognormal(8, 1.5, 300)[pages] * np.where(is_error, 0.01, 1)).astype(np.int64),
        "revenue": ((pages == 5) & ~is_error & ~is_bot) * random.lognormal(3, 1, size),
    }


def generate_trades(random, hours):
    """Each symbol has a random walk of prices, and bursts of larger trades after its news."""
    size = len(hours)
    symbols, is_burst = draw_zipf(random, 400, size), random.random(size) < 0.15
    news = random.uniform(0, 240, (400, 6))[symbols, random.integers(0, 6, size)]
    hours = np.where(is_burst, np.minimum(news + random.exponential(0.3, size), 239.99), hours)
    hours, symbols, is_burst = (values[hours.argsort()] for values in (hours, symbols, is_burst))
    steps = random.normal(0, 0.003, (400, 2400)) + random.normal(0, 0.002, 2400)
    prices = np.exp(random.normal(4, 0.8, (400, 1)) + steps.cumsum(1))[symbols, (10 * hours).astype(int)].round(2)
    sizes = np.ceil(50 * random.lognormal(4 + is_burst, 1.4) / prices**0.5)
    quantities = np.where(random.random(size) < 0.5, 100, sizes).astype(np.int64)
    return {
        "ts": convert_hours(hours),
        "account": encode_text(symbols),
        "venue": encode_text(np.where(random.random(size) < 0.5, symbols % 9, draw_zipf(random, 9, size))),
        "side": encode_text(random.random(size) < 0.5 + 0.3 * is_burst * (symbols % 2 * 2 - 1)),
        "price": prices,
        "quantity": quantities,
        "value": prices * quantities,
        "spread": (prices * random.gamma(2, 2e-4 * (1 + 3 * is_burst))).round(2),
    }


def generate_rides(random, hours):
    """Fares follow the distance between two zones, except at the airport, and only card payments have tips."""
    size, zones = len(hours), random.normal(0, 2, (260, 2))
    zones[7], hours = 12, np.sort(hours // 24 * 24 + random.normal(15, 5, size) % 24)
    origins, payments = draw_zipf(random, 260, size, 0.8), draw_zipf(random, 4, size, 2)
    neighbors = (origins + random.integers(0, 4, size)) % 260
    destinations = np.where(random.random(size) < 0.4, neighbors, draw_zipf(random, 260, size, 0.8))
    distances = ((np.hypot(*(zones[origins] - zones[destinations]).T) + 0.3) * random.lognormal(0, 0.2, size)).round(2)
    is_airport = (origins == 7) | (destinations == 7)
    minutes = distances * random.lognormal(1.3 + 0.4 * (abs(hours % 24 - 17) < 2), 0.3)
    fares = np.where(is_airport, 52, (5 + 4 * distances + 0.4 * minutes).round() / 2)
    fares *= np.where((payments == 3) & (random.random(size) < 0.4), -1, 1)
    extras = 0.5 * (hours % 24 > 20) + 1.0 * (abs(hours % 24 - 18) < 2)
    tolls = 5.76 * (random.random(size) < 0.02 + 0.7 * is_airport)
    tips = ((payments == 0) * (fares + extras + tolls) * random.choice([0, 0.15, 0.2, 0.2, 0.25], size)).round(2)
    return {
        "ts": convert_hours(hours),
        "account": encode_text(origins),
        "destination": encode_text(destinations),
        "payment": encode_text(payments),
        "ended": convert_hours(hours + minutes / 60),
        "distance": distances,
        "fare": fares,
        "extra": extras,
        "toll": tolls,
        "tip": tips,
        "total": fares + extras + tolls + tips,
    }


def generate_telemetry(random, hours):
    """Devices with their own counters, discharge cycles, outages and firmware upgrades."""
    size = len(hours)
    devices = random.integers(0, 300, size)
    devices = np.where(abs(hours - random.uniform(0, 600, 300)[devices]) < 15, devices % 17, devices)
    is_upgraded = hours > random.uniform(50, 200, 300)[devices]
    is_busy = (random.random((300, 240)) < 0.1)[devices, hours.astype(int)]
    temperatures = random.normal(20, 5, 300)[devices] + 15 * is_busy + 3 * np.sin(hours / 3.82 + devices % 12)
    return {
        "ts": convert_hours(hours),
        "account": encode_text(devices),
        "site": encode_text(devices % 12),
        "firmware": encode_text(is_upgraded + devices % 2),
        "state": encode_text(is_busy),
        "battery": (100 - (hours * random.uniform(0.3, 2, 300)[devices] + devices) % 100).astype(np.int64),
        "odometer": random.uniform(0, 1e4, 300)[devices] + hours * random.uniform(1, 30, 300)[devices],
        "temperature": random.normal(temperatures, 0.3),
        "errors": random.poisson(0.01 + 2 * (is_busy & ~is_upgraded)),
    }


def generate_orders(random, hours):
    """Short campaigns, catalog prices that rise once, a sale, a date column and a status that follows age."""
    size = len(hours)
    campaigns = 20 + np.maximum(4 * (hours - random.exponential(3, size)), 0).astype(int)
    campaigns = np.where(random.random(size) < 0.5, draw_zipf(random, 20, size), campaigns)
    products, quantities = draw_zipf(random, 5000, size, 0.9), random.geometric(0.6, size)
    prices = random.lognormal(3, 1, 5000).round()[products] * np.where(hours > 150, 1.1, 1)
    discounts, durations = np.where(abs(hours - 101.7) < 1.3, 0.4, campaigns % 5 * 0.05), random.gamma(3, 15, size)
    is_open = hours + durations > 240
    return {
        "ts": convert_hours(hours),
        "account": encode_text(campaigns),
        "category": encode_text(products % 23),
        "status": encode_text(np.where(is_open, 2, random.random(size) < 0.05)),
        "day": convert_hours(hours // 24 * 24),
        "product": random.permutation(5000)[products] + 10_000,
        "quantity": quantities,
        "price": prices,
        "discount": discounts,
        "amount": quantities * prices * (1 - discounts),
        "duration": pa.array(durations, mask=is_open),
    }


REALISTIC_TABLES = {
    "sessions": AttackTable(generate_sessions, ("account", "country")),
    "trades": AttackTable(generate_trades),
    "rides": AttackTable(generate_rides, ("account", "destination")),
    "telemetry": AttackTable(generate_telemetry),
    "orders": AttackTable(generate_orders, ("account", "category")),
}
