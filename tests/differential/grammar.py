"""Generates queries from grammar.txt.

The grammar avoids the differences that docs/sql.md lists. Only a <rounded_output> is compared with a tolerance.
"""

import re
from datetime import UTC, timedelta
from decimal import Decimal
from pathlib import Path

from psycopg.types.numeric import Float4, Int4, Int8

from tests.differential.comparison import Query
from tests.differential.tables import TEXTS, TIME_ZONES, draw_instant

_GRAMMAR = Path(__file__).with_suffix(".txt").read_text(encoding="utf-8")
_PRODUCTIONS = {
    name: [" ".join(production.split()) for production in re.split(r"(?<!\|)\|(?!\|)", rule)]
    for name, rule in re.findall(r"^(\w+) ::=(.*(?:\n .*)*)", _GRAMMAR, re.MULTILINE)
}
_MAX_RECURSION_COUNT = 2  # Beyond it, a nonterminal takes its first production.
_ZONE_SUFFIXES = ["Z", "+02", "-0330", " CET", " EET", " PST", " America/Santiago", " America/Chicago"]
_LITERALS = {
    "text_literal": lambda random: random.choice(TEXTS).replace("'", "''").replace("%", "%%"),
    "date_literal": lambda random: draw_instant(random).date(),
    "time_literal": draw_instant,
    "zoned_literal": lambda random: f"{draw_instant(random)}{random.choice(_ZONE_SUFFIXES)}",
}
_PARAMETERS = {
    "integer_parameter": lambda random: random.choice([int, Int4, Int8])(random.randint(-3, 9)),
    "number_parameter": lambda random: random.choice([3, Int8(7), Decimal(100), Decimal("0.30"), 1.1, Float4(1.1)]),
    "array_parameter": lambda random: random.choice([[1, 3], [0.3, 1.1], [Decimal("1.1"), Decimal(3)]]),
    "text_parameter": lambda random: random.choice(TEXTS),
    "boolean_parameter": lambda random: random.random() < 0.5,
    "date_parameter": lambda random: draw_instant(random).date(),
    "timestamp_parameter": draw_instant,
    "timestamptz_parameter": lambda random: draw_instant(random).replace(tzinfo=UTC),
    "interval_parameter": lambda random: timedelta(hours=random.randint(-50, 50)),
}


class QueryGenerator:
    def __init__(self, random, table_name, columns):
        self._random = random
        self._parameters = {}
        self._productions = _PRODUCTIONS | {"table": [table_name]}
        for column in columns:
            self._productions.setdefault(f"{column.kind}_column", []).append(column.name)

    def _expand_nonterminal(self, name, ancestors):
        if name in _LITERALS:
            return f"'{_LITERALS[name](self._random)}'"
        if name in _PARAMETERS:
            key = f"p{len(self._parameters)}"
            self._parameters[key] = _PARAMETERS[name](self._random)
            return f"%({key}){self._random.choice('tb')}"
        productions = self._productions[name]
        production = (
            productions[0] if ancestors.count(name) >= _MAX_RECURSION_COUNT else self._random.choice(productions)
        )
        return self._expand_text(production, (*ancestors, name))

    def _expand_text(self, text, ancestors=()):
        return re.sub(r"<(\w+)>", lambda match: self._expand_nonterminal(match[1], ancestors), text)

    def _draw_aggregation(self):
        """Return a template, and the indices of the outputs whose last digits depend on the order of operations."""
        key_count = self._random.choice([0, 1, 1, 1, 2])
        outputs = ["<key>"] * key_count + self._random.choices(["<output>", "<rounded_output>"], [2, 1], k=2)
        template = f"SELECT {', '.join(outputs)} FROM <table> <where>"
        ordinals = [str(index + 1) for index in range(key_count)]
        template += f" GROUP BY {', '.join(ordinals)} <having>" if key_count else " <having>"
        if key_count and self._random.random() < 0.3:
            sort_keys = [f"{key} <direction>" for key in self._random.choice([[], ["<exact_output>"]]) + ordinals]
            template += f" ORDER BY {', '.join(sort_keys)} LIMIT 7 OFFSET {self._random.choice([0, 0, 2])}"
        return template, [index for index, output in enumerate(outputs) if output == "<rounded_output>"]

    def generate_query(self):
        self._parameters = {}
        template, rounded_indices = self._draw_aggregation()
        if self._random.random() < 0.5:
            kind = self._random.choice(["other", "other", "joined", "nested", "window", "set", "sorted"])
            template, rounded_indices = f"<{kind}_query>", []
        return Query(
            self._expand_text(template),
            self._parameters,
            time_zone=self._random.choice(TIME_ZONES),
            is_binary=self._random.random() < 0.5,
            is_ordered="ORDER BY" in template or template == "<sorted_query>",
            rounded_indices=rounded_indices,
        )
