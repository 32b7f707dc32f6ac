"""Random schemas, and rows at the edges of their types."""

from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import NamedTuple

ROW_COUNT = 150
JOINED_ROW_COUNT = 20
# The rules of these zones for the dates below are the same in the server's zone data and in the tzdata package.
TIME_ZONES = ["UTC", "America/Chicago", "America/Santiago", "Asia/Kathmandu", "Australia/Lord_Howe", "CET"]
INSTANTS = [
    datetime(2024, 9, 8, 4),  # Santiago skips midnight.
    datetime(2024, 4, 7, 3),  # Santiago repeats 23:00, half a day after Lord Howe repeats 30 minutes.
    datetime(2024, 3, 10, 8),
    datetime(2024, 11, 3, 7),
    datetime(2024, 10, 27, 1),
    datetime(2024, 2, 29),
    datetime(2024, 12, 31),
]
OUTLYING_INSTANTS = [datetime(1970, 1, 1), datetime(1969, 12, 31, 23, 59, 59, 999_999), datetime(9999, 6, 30, 12)]
TEXTS = [
    "", "a", "A", "b", "a_b", "a%b", "a\\b", "a\nb", " a", "O'Hare", "true", "straße", "STRASSE", "STRA\u1e9eE",
    "\u00b5s", "\u03bcs", "\u039cS", "\u0130", "\u0131", "i", "\u212a", "k", "\u039f\u03a3", "\u03bf\u03c2", "\u01c5",
    "\U0001f600",
]  # fmt: skip
_FRACTIONS = [0.0, -0.0, 0.1, 0.3, 0.1 + 0.2, 0.7, 1.1, 1.005, 0.5, 1.5, 2.5, -2.5, -0.3, 3.0, 1e-7, 99.99, 100.0]
_SMALL_INTEGERS = [*range(-7, 13), 100]


class GeneratedColumn(NamedTuple):
    name: str
    type_name: str
    kind: str  # The nonterminal of the grammar that it belongs to.
    values: list


def draw_instant(random):
    minutes = random.choice([0, 30 * random.randint(-4, 4), 30 * random.randint(-60, 60), random.randint(-999, 999)])
    return random.choice(INSTANTS) + timedelta(minutes=minutes, microseconds=random.choice([0, 0, 0, -1, 500_000]))


def _list_domains(random):
    """Return a kind, a type and the candidate values for each column."""
    instants = [draw_instant(random) for _ in range(80)] + random.sample(OUTLYING_INSTANTS, random.choice([0, 0, 2]))
    precision, scale = random.choice([(18, 0), (18, 2), (18, 9), (18, 18), (10, 4), (3, 1)])
    limit = 10**precision - 1
    unscaled = [limit, limit - 1, -limit, 0, 1, 5, 25, *(random.randint(-limit, limit) for _ in range(9))]
    return [
        ("integer", "SMALLINT", _SMALL_INTEGERS + random.choice([[], [2**15 - 1, -(2**15)]])),
        ("integer", "INTEGER", _SMALL_INTEGERS + random.choice([[], [2**24, 2**24 + 1], [2**31 - 1, -(2**31)]])),
        ("integer", "BIGINT", random.choice([_SMALL_INTEGERS, [2**53, 2**53 + 1], [2**63 - 1, -(7 * 10**18), 7]])),
        ("numeric", "NUMERIC(12, 2)", [Decimal(f"{value:.2f}") for value in _FRACTIONS]),
        ("numeric", f"NUMERIC({precision}, {scale})", [Decimal(value).scaleb(-scale) for value in unscaled]),
        ("float", "REAL", _FRACTIONS),
        ("float", "DOUBLE PRECISION", _FRACTIONS + [random.uniform(-20, 20) for _ in range(9)]),
        ("text", "TEXT", TEXTS),
        ("boolean", "BOOLEAN", [True, False]),
        ("date", "DATE", [instant.date() for instant in instants] + random.choice([[], [], [date(9999, 12, 31)]])),
        ("timestamp", "TIMESTAMP", instants),
        ("timestamptz", "TIMESTAMPTZ", [instant.replace(tzinfo=UTC) for instant in instants]),
    ]


def generate_table(random):
    """Return the columns, and Draftmark's WITH clause."""
    domains = _list_domains(random)
    random.shuffle(domains)
    time_kind = random.choice([None, "date", "timestamp", "timestamptz"])
    columns, options = [], []
    for index, (kind, type_name, candidates) in enumerate(domains):
        null_share = 0 if kind == time_kind else random.choices([0, 0.15, 1], [6, 13, 1])[0]
        values = [None if random.random() < null_share else random.choice(candidates) for _ in range(ROW_COUNT)]
        columns.append(
            GeneratedColumn(f"{type_name.replace('(', ' ').split()[0].lower()}_{index}", type_name, kind, values)
        )
        options += [f"time_column = '{columns[-1].name}'"] if kind == time_kind else []
    groupable = [column.name for column in columns if column.kind in ("integer", "numeric", "text", "boolean")]
    options.append(f"group_columns = '{','.join(random.sample(groupable, random.randint(0, 3)))}'")
    return columns, f"WITH ({', '.join(options)})"


def generate_joined_table(random, columns):
    """Return a unique key for each of `columns`, with some of its values, and two columns whose values repeat."""
    joined = {"label TEXT": random.choices([*TEXTS[:3], None], k=JOINED_ROW_COUNT)}
    joined["rate NUMERIC(4, 2)"] = random.choices([Decimal(0), Decimal("1.25"), Decimal(-3), None], k=JOINED_ROW_COUNT)
    for column in columns:
        keys = list(dict.fromkeys(random.sample(column.values, JOINED_ROW_COUNT)))
        joined[f"joined_{column.name} {column.type_name}"] = keys + [None] * (JOINED_ROW_COUNT - len(keys))
    return joined
