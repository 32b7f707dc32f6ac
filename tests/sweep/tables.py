"""Random tables whose columns depend on each other, and change from one batch to the next."""

from dataclasses import dataclass, field
from random import Random

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_values import decode_values
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.time_zones import DAY_US, HOUR_US, MINUTE_US, SECOND_US

INTEGER_LIMITS = {"SMALLINT": 2**15 - 1, "INTEGER": 2**31 - 1, "BIGINT": 2**62}
TYPE_NAMES = {
    "text": ["TEXT"],
    "boolean": ["BOOLEAN"],
    "integer": list(INTEGER_LIMITS),
    "numeric": ["NUMERIC(12, 2)", "NUMERIC(18, 4)", "NUMERIC(9, 0)"],
    "float": ["DOUBLE PRECISION", "DOUBLE PRECISION", "REAL"],
    "timestamp": ["TIMESTAMP", "TIMESTAMPTZ"],
    "date": ["DATE"],
}
CODE_SHAPES = ["few", "few", "skewed", "skewed", "rare", "constant", "dependent_code", "dependent_code", "period"]
NUMBER_SHAPES = ["lognormal", "signed", "negative", "mostly_zero", "sentinel", "spikes", "dependent", "near_copy"]
SHAPES = {
    "text": [*CODE_SHAPES, "identifier", "identifier", "ascending"],
    "boolean": ["few", "rare", "constant", "dependent_code"],
    "integer": [*CODE_SHAPES, *NUMBER_SHAPES, "identifier", "ascending"],
    "numeric": ["few", "rare", "constant", "dependent_code", *NUMBER_SHAPES],
    "float": ["few", "rare", "constant", "dependent_code", "period", "ascending", *NUMBER_SHAPES],
    "timestamp": ["lagged", "lagged", "lagged_or_epoch", "unrelated"],
    "date": ["lagged", "unrelated"],
}
TIME_SHAPES = ["sorted", "sorted", "late_rows", "stray_rows", "bursts", "overlapping"]
STABLE_DRIFTS = ["none", "none", "new_values", "exceptions"]
WORDS = ["alpha", "Alpha", "beta", "", "gamma ray", "délta", "O'Hare", "z_9", "ZULU", "10", "9", "null"]


@dataclass
class RandomColumn:
    name: str
    kind: str  # A key of TYPE_NAMES.
    type_name: str
    shape: str
    drift: str = "none"
    null_pattern: str = "none"
    cardinality: int = 2
    rare_share: float = 0.0
    factor: float = 1
    addend: float = 0
    literals: dict = field(default_factory=dict, repr=False)  # Some of its values, by row index.

    @property
    def is_category(self):
        return self.shape in CODE_SHAPES and self.kind != "float"


def draw_column(random, index, kind, is_stable):
    """The rows of a stable column fit the structure of earlier rows, so its windows can be extended."""
    shape, type_name = random.choice(SHAPES[kind]), random.choice(TYPE_NAMES[kind])
    suffix = "_id" if shape in ("identifier", "ascending") and random.random() < 0.7 else ""
    null_patterns = ["none"] * 5 + ["some", "most", "rare", "dependent", "only_early"]
    null_patterns += ["only_late", "all_early"] if kind in ("text", "boolean") or not is_stable else []
    factor, addend = 1, 0
    if shape in CODE_SHAPES:
        factor = random.choice([1, 1, 7, 100] if kind == "integer" else [1, 0.1, 0.25, 9.99])
        addend = random.choice([0, 0, 1, -3, 2020])
    if type_name in ("BIGINT", "DOUBLE PRECISION") and random.random() < 0.5:
        factor, addend = random.choice([(1, 1.8e12), (1, 2e7), (1e9, 0), (1e-9 if kind == "float" else 1000, 0)])
    return RandomColumn(
        f"{kind}_{index}{suffix}",
        kind,
        type_name,
        shape,
        drift=random.choice(STABLE_DRIFTS if is_stable else [*STABLE_DRIFTS, "none", "none", "shift", "scale"]),
        null_pattern=random.choice(null_patterns),
        cardinality=random.choice([30, 300, 3000, 30_000] if shape == "skewed" else [2, 3, 7, 20]),
        rare_share=random.choice([5e-4, 2e-5]),
        factor=factor,
        addend=addend,
    )


def encode_column(column, values, is_null):
    """Return the stored values."""
    if column.kind in ("text", "boolean"):
        codes, indices = np.unique(values.astype(np.int64), return_inverse=True)
        suffix = "" if column.is_category else "-0000-0000-0000-000000000000"
        texts = [WORDS[code] if 0 <= code < len(WORDS) else f"value-{code}{suffix}" for code in codes.tolist()]
        texts = np.where(codes % 2, "true", "false") if column.kind == "boolean" else texts
        return pa.array(texts).take(pa.array(indices, mask=is_null))
    if column.kind in ("timestamp", "date"):
        return pa.array(values // DAY_US * DAY_US if column.kind == "date" else values, mask=is_null)
    values = values * column.factor + column.addend
    if column.kind == "float":
        return pa.array(values.astype(np.float32) if column.type_name == "REAL" else values, mask=is_null)
    values = values * 10 ** int(column.type_name[-2]) if column.kind == "numeric" else values
    limit = INTEGER_LIMITS.get(column.type_name, 10**9 - 1)
    return pa.array(values.round().clip(-limit, limit).astype(np.int64), mask=is_null)


class Batch:
    """The hidden variables of a batch's rows, through which its columns depend on each other."""

    def __init__(self, table, row_count):
        self._random = random = np.random.default_rng([table.seed, table.batch_count])
        self._index, self._span_us, self._row_count = table.batch_count, table.batch_span_us, row_count
        self._codes, self._sizes = (random.zipf(1.5, row_count) - 1) % 60, random.lognormal(3, 1, row_count)
        self._row_indices = table.row_count + np.arange(row_count)
        shape, offsets = table.columns[0].shape, np.sort(random.random(row_count))
        if shape == "bursts":
            offsets = np.floor(offsets * 5) / 5 + 0.01 * random.random(row_count)
        elif shape == "late_rows":
            offsets -= self._draw_mask(0.02) * random.exponential(0.7, row_count)
        elif shape == "stray_rows":
            offsets += self._draw_mask(0.0003) * random.normal(0, 20, row_count)
        offsets += self._index * (shape != "overlapping")
        times = table.start_us + (offsets * self._span_us).astype(np.int64)
        self._times = times - times % table.time_unit_us

    def _draw_mask(self, share):
        return self._random.random(self._row_count) < share

    def _draw_times(self, column):
        if column.shape in TIME_SHAPES:
            return self._times
        if column.shape == "unrelated":
            return self._random.integers(-100 * DAY_US, 40 * column.cardinality**2 * DAY_US, self._row_count)
        times = self._times + self._random.exponential(0.02 * self._span_us, self._row_count).astype(np.int64)
        return times * ~self._draw_mask(column.rare_share * (column.shape == "lagged_or_epoch"))

    def _draw_numbers(self, column):
        random, size, cardinality = self._random, self._row_count, column.cardinality
        is_rare = self._draw_mask(column.rare_share)
        return {
            "few": lambda: random.integers(0, cardinality, size),
            "skewed": lambda: (random.zipf(1.3, size) - 1) % cardinality,
            "rare": lambda: is_rare * random.integers(1, cardinality + 1, size),
            "constant": lambda: np.ones(size),
            "dependent_code": lambda: self._codes % cardinality,
            "period": lambda: self._row_indices * cardinality // 30_000 % (2 * cardinality),
            "identifier": lambda: random.integers(0, 4000 * cardinality**3, size) * (self._codes != 2),
            "ascending": lambda: self._row_indices,
            "lognormal": lambda: random.lognormal(3, 1.5, size),
            "signed": lambda: random.normal(0, 100, size),
            "negative": lambda: -random.exponential(50, size),
            "mostly_zero": lambda: self._draw_mask(0.03) * random.lognormal(5, 1, size),
            "sentinel": lambda: np.where(is_rare, -9999, random.normal(50, 10, size)),
            "spikes": lambda: random.uniform(-1, 10, size) * np.where(is_rare, 1000, 1),
            "dependent": lambda: (self._codes % 7 - 2) * self._sizes,
            "near_copy": lambda: self._sizes * random.normal(1, 0.1, size),
        }[column.shape]().astype(np.float64)

    def draw_values(self, column):
        if column.kind in ("timestamp", "date"):
            return self._draw_times(column)
        values, index = self._draw_numbers(column), self._index
        if column.drift == "shift":
            values += index * (1 if column.shape in CODE_SHAPES else 150)
        elif column.drift == "scale":
            values *= [1, 2, -1, 10][index % 4]
        elif column.drift == "new_values" and index:
            is_new = self._draw_mask(self._random.choice([0.0001, 0.003]))
            new_values = [values.max() + index, values.min() - index, 3 * values.max() + 50]
            values[is_new] = self._random.choice(new_values, is_new.sum())
        elif column.drift == "exceptions":  # They break a dependency on another column.
            values[self._random.integers(0, len(values), 3)] = self._random.choice(values, 3)
        return values

    def draw_nulls(self, column):
        shares = {
            "none": 0,
            "some": 0.1,
            "most": 0.98,
            "rare": 0.0002,
            "dependent": self._codes % 3 == 1,
            "only_early": 0.2 * (self._index == 0),
            "only_late": 0.02 * (self._index > 0),
            "all_early": self._index == 0,
        }
        return self._draw_mask(shares[column.null_pattern])


class RandomTable:
    def __init__(self, seed):
        self.seed, self.random = seed, (random := Random(seed))
        self.row_count = self.batch_count = 0
        self.is_stable = random.random() < 0.6
        self.start_us = random.choice([1_772_000_000] * 4 + [1_798_700_000, -3 * 86_400]) * SECOND_US
        self.batch_span_us = random.choice([MINUTE_US, 5 * HOUR_US, 3 * DAY_US, 40 * DAY_US, 500 * DAY_US])
        self.time_unit_us = random.choice([1, 1, SECOND_US, MINUTE_US, HOUR_US])
        time_kind = random.choice(["timestamp"] * 4 + ["date"])
        self.columns = [RandomColumn("ts", time_kind, random.choice(TYPE_NAMES[time_kind]), random.choice(TIME_SHAPES))]
        other_kinds = random.choices(list(TYPE_NAMES), [3, 2, 3, 2, 2, 1, 1], k=random.randint(1, 8))
        for index, kind in enumerate(["text", "integer", "float", *other_kinds]):
            self.columns.append(draw_column(random, index, kind, self.is_stable))
        self._time_option = "time_column = 'ts', " * (random.random() < 0.85)
        self.choose_group_columns()

    def choose_group_columns(self):
        names = [column.name for column in self.columns if column.is_category]
        self._group_names = self.random.sample(names, min(len(names), self.random.randint(0, 4)))
        self._placement = self.random.choice(["key", "arrival"]) if self._group_names else "arrival"

    def add_column(self, kind):
        self.columns.append(draw_column(self.random, len(self.columns), kind, self.is_stable))

    @property
    def schema(self):
        definitions = ", ".join(f"{column.name} {column.type_name}" for column in self.columns)
        options = f"{self._time_option}group_columns = '{','.join(self._group_names)}', placement = '{self._placement}'"
        return parse_statement(f"CREATE TABLE events ({definitions}) WITH ({options})").schema

    def generate_batch(self, row_count):
        """Also add ordinary and extreme values of the batch to each column's `literals`."""
        batch, schema, arrays = Batch(self, row_count), self.schema, []
        indices = set(self.random.choices(range(row_count), k=8))
        for column in self.columns:
            values, is_null = batch.draw_values(column), batch.draw_nulls(column)
            arrays.append(encode_column(column, values, is_null))
            indices.update(map(int, (values.argmin(), values.argmax(), is_null.argmax(), is_null.argmin())))
        rows, indices = pa.table(arrays, names=schema.to_arrow().names).cast(schema.to_arrow()), sorted(indices)
        for column, definition in zip(self.columns, schema.columns, strict=True):
            values = decode_values(definition, rows[column.name].take(indices).combine_chunks()).to_pylist()
            pairs = zip(indices, values, strict=True)
            column.literals |= {self.row_count + index: value for index, value in pairs if value is not None}
        self.row_count, self.batch_count = self.row_count + row_count, self.batch_count + 1
        return rows
