"""Causes of errors in a model. Each function adds its cause to a table, and returns queries that meet it."""

import numpy as np
import pyarrow as pa

from tests.model.awkward_tables import convert_hours, format_hours, format_query
from tests.model.local_table import LocalTable
from tests.model.model_helpers import encode_text, infer_table

ROW_COUNT = 300_000
SCENARIOS = {}


class ScenarioTable:
    """A day of rows with independent columns: 20 accounts, `x` and `y` in [0, 1), and a positive `value`."""

    def __init__(self, random):
        self.random, self.budget_bytes = random, 1_000_000
        self.hours, self.accounts = np.sort(random.uniform(0, 24, ROW_COUNT)), random.integers(0, 20, ROW_COUNT)
        self.x, self.y, self.noise = random.random((3, ROW_COUNT))
        self.values, self.other_columns = 1 + random.random(ROW_COUNT), {}

    @property
    def columns(self):
        columns = {"ts": convert_hours(self.hours), "account": self.accounts, "x": self.x, "y": self.y}
        return columns | {"value": self.values} | self.other_columns

    def train(self):
        return LocalTable.train(*infer_table(self.columns, "account"), budget_bytes=self.budget_bytes)

    def format_queries(self, template, key="account", hour_count=0, query_count=0):
        """`template` is a condition, in which {0}, {1} and {2} stand for random numbers in [0.1, 0.9)."""
        statements = []
        for _ in range(query_count or (8 if key else 40)):
            time_range = format_hours(self.random.uniform(0, 24 - hour_count), hour_count) if hour_count else "TRUE"
            condition = template.format(*self.random.uniform(0.1, 0.9, 3).round(4))
            statements.append(format_query("value", time_range, condition, key=key))
        return statements

    def format_periods(self, condition, hour_count, key="account"):
        """Return a query for each aligned period, which cuts no time bucket of a large key."""
        ranges = [format_hours(first, hour_count) for first in np.arange(0, 24, hour_count)]
        return [format_query("value", time_range, condition, key=key) for time_range in ranges]

    def encode_filters(self):
        """Convert the whole numbers `x` and `y` to text, so that no sums of theirs give their interaction."""
        self.x, self.y = encode_text(self.x.astype(np.int64)), encode_text(self.y.astype(np.int64))

    def draw_signs(self):
        """The sums of a column with these signs say nothing about which of its values are 0."""
        return self.random.choice([-1.0, 1.0], ROW_COUNT)

    def draw_effects(self, *labels):
        """Return for each row a number in [0, 1) that depends only on its `labels`, rounded down."""
        indices = tuple(values.astype(int) for values in labels)
        return self.random.random([values.max() + 1 for values in indices])[indices]


def register_scenario(function):
    SCENARIOS[function.__name__.removeprefix("cause_")] = function
    return function


@register_scenario
def cause_noise(table):
    return table.format_queries("x < {0} AND y < {1}")


@register_scenario
def cause_rounding(table):
    ranges = [format_hours(first, count) for first in (0, 6, 12) for count in (6, 12)]
    return [format_query("value", time_range, key="account") for time_range in ranges]


@register_scenario
def cause_time_bin(table):
    table.hours = np.floor(table.hours * 120) / 120 + table.noise / 1200
    return table.format_queries("TRUE", None, 0.3)


@register_scenario
def cause_arrival_variation(table):
    table.hours = np.floor(table.hours * 2) / 2 + (table.accounts + table.noise) / 40
    return table.format_queries("TRUE", hour_count=2.2)


@register_scenario
def cause_time_variation(table):
    table.values += 1.5 * table.draw_effects(table.accounts, 4 * table.hours)
    return table.format_queries("TRUE", hour_count=2.2)


@register_scenario
def cause_series_variation(table):
    table.x = (table.x < 0.5) * 1.0
    table.values += 1 + (table.x + 1) / 2 * np.sin(table.hours / 2 + table.accounts)
    return [format_query("value", "x = 1", format_hours(first, 3), key="account") for first in range(0, 24, 3)]


@register_scenario
def cause_attribution(table):
    table.x = (table.x < 0.5) * 1.0
    table.values += 4 * table.x * (table.noise - 0.5) + 0.8 * ((table.accounts + table.hours // 3) % 2)
    return table.format_periods("x = 0", 3)


@register_scenario
def cause_edge_values(table):
    table.hours = np.floor(table.hours * 2) / 2 + (table.accounts + table.noise) / 40
    table.values = np.sin(table.hours / 2) + table.x - 0.5
    return table.format_queries("TRUE", hour_count=12.7)


@register_scenario
def cause_table_trend(table):
    table.accounts = (200 * table.noise).astype(np.int64)
    table.values += (table.hours // 1 == 7) * (0.5 + table.accounts / 200)
    return [format_query("value", format_hours(7, 1), key="account")]


@register_scenario
def cause_trend(table):
    table.values += (table.accounts < 2) * (2 * table.accounts - 1) * (table.hours - 12) / 5
    table.budget_bytes = 150_000
    return table.format_queries("account < 2", hour_count=2, query_count=20)


@register_scenario
def cause_anomaly(table):
    table.values += 1.5 * (abs(table.hours - table.accounts - 1.15) < 0.1) * (table.accounts < 8)
    return [format_query("value", f"account = {key}", format_hours(key + 1.05, 0.2)) for key in range(8)]


@register_scenario
def cause_fine_bin(table):
    table.other_columns["code"] = codes = (20_000 * table.noise).astype(np.int64) ** 2
    return [format_query("value", f"code = {code}") for code in codes[:30]]


@register_scenario
def cause_fine_dependence(table):
    table.other_columns["code"] = codes = (300 * table.noise).astype(np.int64)
    table.values = table.draw_effects(codes)
    return [format_query("value", f"code = {code}") for code in codes[:30]]


@register_scenario
def cause_key_bin(table):
    table.x = table.draw_effects(table.accounts, 300 * table.noise).round(2)
    table.budget_bytes = 400_000
    return table.format_queries("x < {0}")


@register_scenario
def cause_bin_mean(table):
    table.values = (table.accounts % 2 * 2 - 1) * np.sin(25 * table.x) + table.noise - 0.5
    table.budget_bytes = 400_000
    return table.format_queries("x > {0} AND x < {0} + 0.03")


@register_scenario
def cause_bin_slope(table):
    table.x = np.floor(table.x * 300) / 300
    table.values = np.sin(20 * table.x)
    return table.format_queries("x > {0} AND x < {0} + 0.01", None)


@register_scenario
def cause_bin_nulls(table):
    table.x, table.budget_bytes = np.floor(table.x * 300) / 300, 400_000
    is_null = table.draw_effects(table.accounts, 300 * table.x) > 0.02
    table.other_columns["value"] = pa.array(table.values, mask=is_null)
    return table.format_queries("x < {0}")


@register_scenario
def cause_drift(table):
    table.accounts //= 5
    table.x = table.random.normal(0.5 + 0.075 * (table.hours // 6 - 1.5), 0.15)
    table.budget_bytes = 300_000
    return table.format_periods("x > 0.61 AND x < 0.64", 6) + table.format_periods("x > 0.3 AND x < 0.33", 6)


@register_scenario
def cause_bin_drift(table):
    table.x = np.floor(table.x * 32) + 0.5 * (table.noise < np.where(table.hours < 12, 0.1, 0.9))
    table.budget_bytes = 400_000
    return [sql for index in range(5, 25) for sql in table.format_periods(f"x = {index}", 12, None)]


@register_scenario
def cause_moved_rows(table):
    table.hours = np.floor(table.hours * 120) / 120 + table.noise / 1200
    table.values += 0.35 * table.draw_effects(table.hours * 120).round()
    return table.format_queries("TRUE", None, 0.01)


@register_scenario
def cause_key_dependence(table):
    table.accounts = (1000 * table.noise).astype(np.int64)
    table.x = (table.x + table.draw_effects(table.accounts)) / 2
    return table.format_queries("x < 0.5", query_count=1)


def split_into_regions(table):
    """Return each row's effect of its region, and conditions that select 50 small accounts of one region each."""
    table.accounts, table.budget_bytes = (6000 * table.noise).astype(np.int64), 400_000
    table.other_columns["region"] = encode_text(table.accounts % 20)
    return table.draw_effects(table.accounts % 20) - 0.5, [f"region = '{key}' AND account < 1000" for key in range(20)]


@register_scenario
def cause_shared_dependence(table):
    effects, conditions = split_into_regions(table)
    table.x += 0.3 * effects
    return [format_query("value", condition, "x < 0.5") for condition in conditions]


@register_scenario
def cause_shared_arrivals(table):
    effects, conditions = split_into_regions(table)
    table.hours = 24 * (table.hours / 24) ** (1 + 0.6 * effects)
    return [format_query("value", condition, format_hours(0, 10)) for condition in conditions]


@register_scenario
def cause_shift(table):
    is_shifted = (table.accounts + table.hours // 12) % 2
    table.x = 1.0 * (table.x < 0.2 + 0.6 * is_shifted)
    table.y = np.where(table.noise < 0.5 + 0.2 * is_shifted, table.x, table.y.round())
    return table.format_periods("x = 1 AND y = 1", 12)


@register_scenario
def cause_interaction(table):
    table.x, table.y = table.x.round(), table.y.round()
    signs = (table.accounts + table.hours // 12) % 2 * 2 - 1
    table.values += signs * (table.x + table.y - 1 + 0.12 * (table.x - 0.5) * (table.y - 0.5))
    table.budget_bytes = 600_000
    return table.format_periods("x = 1 AND y = 1", 12)


@register_scenario
def cause_joint_drift(table):
    table.accounts //= 5
    table.x, table.y = table.hours // 2 % 2, table.hours // 1 % 2
    table.y = np.where(table.noise < 0.03 * ((table.accounts + table.hours // 12) % 2), table.x, table.y)
    return table.format_periods("x = 1 AND y = 1", 12)


@register_scenario
def cause_mixture_drift(table):
    table.x, signs = table.x.round(), table.accounts % 2 * 2 - 1
    changes = np.sign(table.hours - 12) * (0.3 + 0.018 * signs)
    table.y = np.where(table.noise < 0.5 + changes, table.x, table.y.round())
    table.accounts %= 4
    table.x, table.y = table.draw_signs() * table.x, table.draw_signs() * table.y
    return table.format_periods("x <> 0 AND y <> 0", 12)


@register_scenario
def cause_disagreement(table):
    table.y, table.other_columns["z"] = (table.x + table.y / 3) % 1, table.noise
    table.values += 3.5 * np.sin(6 * table.x) * np.sin(6 * table.noise)
    return table.format_queries("x < {0} AND z < {1}", None)


@register_scenario
def cause_min_bias(table):
    table.accounts //= 10
    table.x, table.y = 1.0 * (table.x < 0.9), 1.0 * (table.y < 0.9)
    table.y = np.where((table.noise < 0.05) & (table.hours // 12 == table.accounts), table.x, table.y)
    table.encode_filters()
    return table.format_periods("x = '1' AND y = '1'", 12)


@register_scenario
def cause_mixture_check(table):
    table.other_columns["z"] = (table.x * 7 + table.y * 5) % 1
    return table.format_queries("x > {0} AND x < {0} + 0.07 AND y > {1} AND y < {1} + 0.1 AND z < 0.5", query_count=20)


@register_scenario
def cause_untested(table):
    table.x, table.y = np.floor(table.x * 50), np.floor(table.y * 50)
    table.values = table.draw_effects(table.x, table.y) + 3 * table.noise
    return [format_query("value", f"x = {index} AND y = {7 * index % 50}") for index in range(40)]


@register_scenario
def cause_evidence(table):
    table.accounts //= 5
    table.x, table.y = table.x.round(), (table.x.round() + table.accounts + table.hours // 12) % 2
    table.budget_bytes = 300_000
    table.encode_filters()
    return [
        format_query("value", f"x = '{x}' AND y = '1'", format_hours(first, 12), key="account")
        for first in (0, 12)
        for x in (0, 1)
    ]


@register_scenario
def cause_small_group(table):
    table.x = table.x.round()
    table.y = np.where(table.noise < 0.18 * ((table.accounts + table.hours // 1) % 2), table.x, table.y.round())
    table.budget_bytes = 3_000_000
    return table.format_periods("x = 1 AND y = 1", 1)


@register_scenario
def cause_skew(table):
    table.values = table.random.lognormal(0, 0.1, ROW_COUNT) * (1 + 100 * (table.noise < 0.01))
    return table.format_queries("TRUE", hour_count=0.015, query_count=30)


@register_scenario
def cause_spike(table):
    table.accounts, table.budget_bytes = (60 * table.noise).astype(np.int64), 1_000_000
    table.values += 20 * (abs(table.hours - 7.4) < 0.1) * (table.accounts < 12) * (table.accounts % 2 * 2 - 1)
    return [format_query("value", format_hours(7.3, 0.2), key="account")]


@register_scenario
def cause_key_excess(table):
    table.accounts = (1000 * table.noise).astype(np.int64)
    table.values += 30 * (table.hours // 1 == 7) * (table.accounts < 10)
    return [format_query("value", format_hours(7, 1), "account < 150", key="account")]


@register_scenario
def cause_rare_burst(table):
    table.accounts = (1000 * table.noise).astype(np.int64)
    table.x = 1.0 * (table.x < 0.01 + 0.6 * (table.hours // 4 == table.accounts // 10))
    return table.format_periods("account < 60 AND x = 1", 4)


@register_scenario
def cause_large_row(table):
    table.accounts, table.budget_bytes = (1000 * table.x).astype(np.int64), 300_000
    table.values = np.where(table.noise < 0.02, table.values, 0)
    table.values[np.unique(table.accounts, return_index=True)[1][:20]] = 14
    return [format_query("value", "account < 20", format_hours(8, 16), key="account")]


@register_scenario
def cause_unsummed(table):
    table.accounts, table.budget_bytes, table.x = (40 * table.noise).astype(np.int64), 50_000, table.x.round()
    table.values += (table.accounts % 2 - 0.5) * (table.x - 0.5) / 15
    return table.format_queries("x = 1", query_count=1)


@register_scenario
def cause_series_mix(table):
    is_late = table.hours // 3 % 2
    table.x = 1.0 * (table.x < 0.25 + 0.1 * is_late)
    table.values += 0.07 * (is_late - 0.5) * np.where(table.x, 1, -0.3 / 0.7)
    table.budget_bytes = 1_000_000
    return table.format_periods("x = 1", 3)


@register_scenario
def cause_edge_noise(table):
    table.accounts //= 10
    table.values *= 1 + 100 * (table.x > 0.99)
    return table.format_periods("x < 0.992", 3)


@register_scenario
def cause_bin_tilt(table):
    is_second = table.x < 0.2
    table.x, table.budget_bytes = 2.0 * table.accounts + is_second, 750_000
    table.values += 0.05 * (is_second - 0.5)
    table.x = np.where(table.y < 0.7, np.floor(40 * table.noise), table.x)
    table.other_columns = {f"z{index}": table.random.integers(0, 2, ROW_COUNT) for index in range(12)}
    return [format_query("value", f"account = {key}", f"x = {2 * key}") for key in range(20)]


@register_scenario
def cause_typical_drift(table):
    table.accounts //= 5
    table.x += 0.04 * np.sin(8 * table.x + 6 * table.draw_effects(table.accounts, table.hours // 6))
    table.budget_bytes = 300_000
    return [sql for bound in (0.21, 0.33, 0.56, 0.69, 0.8) for sql in table.format_periods(f"x < {bound}", 6)]


@register_scenario
def cause_value_drift(table):
    table.accounts //= 5
    table.x = np.where(table.noise < 0.02 * (table.hours < 12), 31, np.floor(100 * table.x))
    table.budget_bytes = 300_000
    return [sql for value in (30, 32) for sql in table.format_periods(f"x = {value}", 12)]


@register_scenario
def cause_key_misfit(table):
    table.accounts, table.budget_bytes = table.accounts // 5, 120_000
    is_outer, is_flipped = table.x < 0.5, (table.accounts < 2) == (table.hours < 12)
    table.y = table.draw_signs() * np.where(table.noise < 0.016, is_outer != is_flipped, table.y < 0.5)
    table.x = table.draw_signs() * is_outer * (1 + table.accounts % 2)
    table.other_columns = {f"z{index}": np.sin(5 * index * table.values) for index in range(1, 5)}
    return table.format_periods("x <> 0 AND y <> 0", 12)


@register_scenario
def cause_tree_misfit(table):
    table.x, table.y = np.floor(4 * table.x), np.floor(4 * table.y)
    table.y = np.where(table.noise < 0.6, table.x // 2 * 2 + table.y % 2, table.y)
    table.y, table.budget_bytes = np.where(table.noise < 0.02, table.x, table.y), 1000  # Each tree has one component.
    return [format_query("value", f"x IN {x} AND y IN {y}") for x in ((0, 3), (1, 2)) for y in ((0, 3), (1, 2))]


def add_distracting_columns(table):
    """The trees spend their splits on these columns, which depend on each other strongly."""
    phases = table.random.random(ROW_COUNT)
    table.other_columns |= {f"z{index}": np.sin(5 * index * phases) for index in range(1, 7)}


@register_scenario
def cause_periodic_arrivals(table):
    is_moved = (table.hours >= 22) & (table.noise < 0.5)
    table.accounts = np.where(is_moved, table.random.integers(0, 4, ROW_COUNT), table.accounts)
    table.accounts = np.where(table.y < 0.8, 20, table.accounts)
    table.x = table.y = np.zeros(ROW_COUNT)
    table.hours = table.hours + 24 * table.random.integers(0, 20, ROW_COUNT)
    conditions = (" OR ".join(format_hours(24 * day + hour, 1) for day in range(20)) for hour in (22, 23))
    return [format_query("value", f"({condition})", key="account") for condition in conditions]


@register_scenario
def cause_excess_attribution(table):
    table.accounts, table.x = (3000 * table.noise).astype(np.int64), table.x.round()
    table.values *= np.where(table.accounts % 12, 1, 3) * np.where(table.x, 10, 1)
    return table.format_queries("x = 0", query_count=1)


@register_scenario
def cause_concentration(table):
    table.accounts = (10_000 * table.noise).astype(np.int64)
    table.x = table.draw_effects(table.accounts)
    return table.format_queries("x < {0} / 100")


@register_scenario
def cause_key_interaction(table):
    table.x = table.x < 0.5
    table.y = table.y < 0.5 + 0.05 * np.isin(table.accounts, (7, 8)) * (2 * table.x - 1)
    add_distracting_columns(table)
    table.encode_filters()
    return [format_query("value", f"x = '{x}' AND y = '{y}'", key="account") for x, y in np.ndindex(2, 2)]


@register_scenario
def cause_extreme_odds(table):
    table.y = table.x
    return table.format_queries("x > {0} AND y < {0} + 0.012", None)


@register_scenario
def cause_unexpected_rows(table):
    table.accounts, table.budget_bytes = table.accounts // 4, 300_000
    table.x = (table.x + table.accounts) / 5
    table.y = np.where(table.noise < 0.003, table.y, table.x)
    add_distracting_columns(table)
    return table.format_queries("x > 0.3 + {0} / 10 AND y < 0.2 + {1} / 10")


@register_scenario
def cause_sum_drift(table):
    table.accounts //= 10
    table.x = np.floor(200 * table.x)
    table.values += 30 * (table.x == 90) * (table.hours // 6 == 1)
    return [sql for bound in (89.5, 90.5) for sql in table.format_periods(f"x < {bound}", 6)]


@register_scenario
def cause_interaction_drift(table):
    table.x, signs = table.x.round(), table.hours * 2 // 1 % 2 * 2 - 1
    table.y = 1.0 * (table.y < 0.5 + 0.08 * signs * (2 * table.x - 1))
    add_distracting_columns(table)
    return table.format_periods("x = 1 AND y = 1", 0.5, None)


@register_scenario
def cause_bin_excess(table):
    """Each account has all rows of one expensive number."""
    table.x, table.budget_bytes = (table.x * 1000).astype(np.int64), 600_000
    is_expensive = table.x % 50 == 25
    table.accounts = np.where(is_expensive, table.x // 50, table.accounts).astype(np.int64)
    table.values *= np.where(is_expensive, 10, 1)
    return [format_query("value", f"account = {key}", f"x <> {50 * key + 25}") for key in range(20)]


@register_scenario
def cause_value_times(table):
    """Ten rare texts replace ten others at noon, so that the size of their bin is steady."""
    codes = np.where(table.x < 0.02, 200 + 1000 * table.x // 2 + 10 * (table.hours < 12), 200 * table.noise)
    table.x = encode_text(codes.astype(np.int64))
    lists = [", ".join(f"'{code}'" for code in range(first, first + 10)) for first in (200, 210)]
    return [sql for texts in lists for sql in table.format_periods(f"x NOT IN ({texts})", 4, None)]


@register_scenario
def cause_sampled_interaction(table):
    signs = np.where(abs(table.x - 0.5) < 0.25, 1, -1) * (table.accounts % 2 * 2 - 1)
    table.y = encode_text((table.y < 0.5 + 0.15 * signs).astype(np.int64))
    table.other_columns = {f"z{index}": np.sin(5 * index * table.values) for index in range(1, 7)}
    return [format_query("value", "x > 0.25 AND x < 0.75 AND y = '1'", key="account")]
