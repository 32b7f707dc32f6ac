"""Tables whose structure is finer than a model's resolution, each with the queries that aim at that structure."""

import numpy as np
import pyarrow as pa

from draftmark.bench.query_builder import format_timestamp
from tests.model.model_helpers import HOUR_US, START_US, draw_zipf, encode_text

ROW_COUNT = 600_000
QUERY_COUNT = 60  # Per class.


def convert_hours(hours):
    return pa.array((START_US + hours * HOUR_US).astype(np.int64), pa.timestamp("us"))


def format_hours(first_hour, hour_count):
    start, stop = (format_timestamp(START_US + hours * HOUR_US) for hours in (first_hour, first_hour + hour_count))
    return f"ts >= {start} AND ts < {stop}"


def format_query(column, *conditions, key=None):
    outputs = f"COUNT(*) AS n, SUM({column}) AS total, AVG({column}) AS mean"
    source = f"FROM events WHERE {' AND '.join(conditions)}"
    return f"SELECT {key} AS label, {outputs} {source} GROUP BY 1" if key else f"SELECT {outputs} {source}"


def generate_brief_changes(random):
    """For ten minutes each, the largest key gets errors, a heavier tail, a rare text or a new dependence."""
    hours, accounts = np.sort(random.uniform(0, 24, ROW_COUNT)), draw_zipf(random, 50, ROW_COUNT, 1.5)
    starts = dict(zip(("errors", "tail", "text", "dependence"), random.random(4) + np.arange(2, 20, 5), strict=True))
    is_affected = (accounts == 0) & (random.random(ROW_COUNT) < 0.8)
    masks = {kind: is_affected & (hours >= start) & (hours < start + 1 / 6) for kind, start in starts.items()}
    latencies = random.lognormal(3, 0.7, ROW_COUNT)
    columns = {
        "ts": convert_hours(hours),
        "account": accounts,
        "code": encode_text(np.where(masks["text"], 20, draw_zipf(random, 30, ROW_COUNT, 1.5))),
        "error": (masks["errors"] | (random.random(ROW_COUNT) < 0.01)).astype(np.int64),
        "latency": np.where(masks["tail"] & (latencies > 43), 3 * latencies, latencies),
        "size": np.where(masks["dependence"], latencies, random.lognormal(3, 0.7, ROW_COUNT)),
    }

    def draw_query(kind, *filters):
        hour_count = 2 ** random.uniform(-1, 2) / 6
        time_range = format_hours(starts[kind] + random.random() / 6 - hour_count * random.random(), hour_count)
        return format_query("latency", time_range, random.choice(filters), random.choice(["account = 0", "TRUE"]))

    return columns, {
        "errors": lambda: draw_query("errors", "error = 1"),
        "tail": lambda: draw_query("tail", "latency > 100", "latency > 200", "latency BETWEEN 40 AND 80", "TRUE"),
        "text": lambda: draw_query("text", "code = '20'"),
        "dependence": lambda: draw_query("dependence", "latency > 30 AND size > 30", "latency < 20 AND size > 25"),
    }


def generate_fine_dependence(random):
    """Functions that oscillate within any cell: of an integer, a double, the key and two columns."""
    accounts, (a, c), x = (
        draw_zipf(random, 5, ROW_COUNT),
        random.integers(0, 100, (2, ROW_COUNT)),
        random.random(ROW_COUNT) * 100,
    )
    columns = {
        "ts": convert_hours(np.sort(random.uniform(0, 24, ROW_COUNT))),
        "account": accounts,
        "a": a,
        "c": c,
        "x": x,
    }
    columns |= {"b": 37 * a % 100, "y": 37 * x % 100, "d": (37 * c + 23 * accounts) % 100, "z": (a + 7 * c) % 100}

    def draw_range(column, max_width):
        low = random.integers(0, 100 - max_width)
        return f"{column} >= {low} AND {column} < {low + random.integers(1, max_width)}"

    def draw_narrow_sum():
        low = random.uniform(0, 99)
        return format_query("y", f"x BETWEEN {low} AND {low + random.uniform(0.1, 0.8)}")

    return columns, {
        "integer": lambda: format_query("x", draw_range("a", 5), draw_range("b", 40)),
        "double": lambda: format_query("a", draw_range("x", 3), draw_range("y", 40)),
        "key": lambda: format_query("x", draw_range("c", 5), draw_range("d", 40), "account = 0"),
        "triple": lambda: format_query("x", draw_range("a", 20), draw_range("c", 10), draw_range("z", 40)),
        "sum": draw_narrow_sum,
    }


def generate_uneven_arrivals(random):
    """Four days each of bursts, of a job that runs every minute, of rounded times and of whole days."""
    hours, draws = np.sort(random.uniform(0, 384, ROW_COUNT)), random.random(ROW_COUNT)
    bursts = random.uniform(0, 96, 40)[draw_zipf(random, 40, ROW_COUNT)] + random.exponential(0.002, ROW_COUNT)
    patterns = {
        "bursts": np.where(draws < 0.3, bursts, hours),
        "periodic": np.where(draws < 0.8, np.floor(hours * 12) / 12 + random.uniform(0, 0.002, ROW_COUNT), hours),
        "rounded": np.select([draws < 0.3, draws < 0.6], [hours // 24 * 24, hours // 1], hours),
        "days": hours // 24 * 24,
    }
    times = np.choose((hours // 96).astype(int), list(patterns.values()))
    columns = {
        "ts": convert_hours(times),
        "account": np.where(draws < 0.15, 3, draw_zipf(random, 20, ROW_COUNT)),
        "amount": random.lognormal(3 + (draws < 0.3), 1),
    }

    def draw_query(pattern_index, key=None):
        row = random.integers(*hours.searchsorted([96 * pattern_index, 96 * (pattern_index + 1)]))
        time_range = format_hours(times[row] + random.choice([0, 0.003]), 10 ** random.uniform(-0.5, 1.5))
        return format_query("amount", time_range, key=key)

    classes = {name: lambda index=index: draw_query(index) for index, name in enumerate(patterns)}
    return columns, classes | {"keys": lambda: draw_query(random.integers(4), "account")}


def generate_heavy_tails(random):
    """Full loads that do not follow the daily cycle of other weights, and values that decide which rows are sampled."""
    hours = np.sort(random.uniform(0, 12, ROW_COUNT))
    weights = np.where(random.random(ROW_COUNT) < 0.02, 20_000, random.lognormal(4 + 0.5 * np.sin(hours * 3), 1))
    columns = {
        "ts": convert_hours(hours),
        "account": draw_zipf(random, 10, ROW_COUNT),
        "weight": weights,
        "cost": weights**0.5 * random.lognormal(0, 0.8, ROW_COUNT),
        "delay": random.lognormal(3.6, 1.2, ROW_COUNT) * (random.random(ROW_COUNT) < 0.15),
    }
    return columns, {
        "far_tail": lambda: format_query(
            "cost", "weight >= 20000", format_hours(random.uniform(0, 11), random.random())
        ),
        "average": lambda: format_query("cost", f"weight >= {random.uniform(30, 150)}", key="account"),
        "sparse_average": lambda: format_query("delay", f"delay > {random.uniform(0, 20)}", key="account"),
    }


def generate_clusters(random):
    """Clusters with gaps between them, catalog prices, sparse codes and a product of three signs."""
    clusters, codes = draw_zipf(random, 12, ROW_COUNT), draw_zipf(random, 300, ROW_COUNT, 0.7)
    x, y = random.normal(0, 10, (2, 12))[:, clusters] + random.normal(0, 0.3, (2, ROW_COUNT))
    prices = np.ceil(random.lognormal(3.5, 1.2, 2000))[draw_zipf(random, 2000, ROW_COUNT, 0.8)] - 0.01
    features = {"x": x, "y": y, "price": prices, "code": random.choice(100_000, 300, replace=False)[codes]}
    features["fee"] = random.lognormal(1, 1, 300)[codes] * random.uniform(0.9, 1.1, ROW_COUNT)
    features["parity"] = np.sign(x * y * (prices - 30)) * random.gamma(3, 1, ROW_COUNT)
    columns = {
        "ts": convert_hours(np.sort(random.uniform(0, 24, ROW_COUNT))),
        "account": draw_zipf(random, 5, ROW_COUNT),
    }

    def draw_query(filter_count, operators):
        names = random.choice(list(features), filter_count, replace=False)
        filters = [f"{name} {random.choice(operators)} {random.choice(features[name])}" for name in names]
        return format_query(random.choice(list(features)), *filters, key=random.choice([None, "account"]))

    classes = {f"filters_{count}": lambda count=count: draw_query(count, ["<", ">="]) for count in range(1, 5)}
    return columns | features, classes | {"equality": lambda: draw_query(1, ["="])}


def generate_correlated_drift(random):
    """Correlated features that follow the time of day and a counter, in keys of every size."""
    hours, factors = np.sort(random.uniform(0, 72, ROW_COUNT)), random.normal(0, 1, (6, ROW_COUNT))
    features = {
        "sequence": hours + 5 * factors[0],
        "load": np.exp(np.sin(hours / 4) + 0.5 * factors[1]),
        "queue": random.poisson(np.exp(1 + np.sin(hours / 4) + 0.3 * factors[2])),
        "margin": factors[1] + factors[2] + 2 * factors[3] + hours / 20,
    }

    smooth_names = ["margin", "length", "width"]
    features |= {"length": np.exp(0.3 * factors[3] + factors[4] + hours / 72), "width": factors[5] + hours / 72}

    def draw_query(filter_count, candidates=tuple(features), has_time_range=True):
        names = random.choice(candidates, filter_count, replace=False)
        filters = [f"{name} {random.choice(['<', '>='])} {random.choice(features[name])}" for name in names]
        time_range = format_hours(random.uniform(0, 50), random.uniform(2, 30)) if has_time_range else "TRUE"
        return format_query(random.choice(list(features)), time_range, *filters, key=random.choice([None, "account"]))

    classes = {f"filters_{count}": lambda count=count: draw_query(count) for count in range(4)}
    classes["smooth_triple"] = lambda: draw_query(3, smooth_names)
    classes["whole_time"] = lambda: draw_query(random.integers(2, 4), smooth_names, has_time_range=False)
    return {"ts": convert_hours(hours), "account": draw_zipf(random, 150, ROW_COUNT, 1.2)} | features, classes


AWKWARD_TABLES = {
    "brief_changes": generate_brief_changes,
    "fine_dependence": generate_fine_dependence,
    "uneven_arrivals": generate_uneven_arrivals,
    "heavy_tails": generate_heavy_tails,
    "clusters": generate_clusters,
    "correlated_drift": generate_correlated_drift,
}
