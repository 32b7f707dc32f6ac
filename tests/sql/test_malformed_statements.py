"""Statements with random mistakes either run or raise DraftmarkError."""

import contextlib
import re
from random import Random

import pytest

from draftmark.errors import DraftmarkError
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.parsing.statements import Select
from tests.sql.harness import ExactSource, generate_rows, run_query
from tests.sql.test_fixtures import load_dashboard_queries, load_refusals

STATEMENTS = [
    *(parameter.values[0][0] for parameter in load_dashboard_queries()),
    *(parameter.values[2] for parameter in load_refusals()),
]
WORD_LISTS = [re.findall(r"""'[^']*'|"[^"]*"|[\w.]+|::|[<>=|]+|\S""", re.sub("--.*", "", sql)) for sql in STATEMENTS]
OPERANDS = [
    "ts", "delivered_at", "lane", "pieces", "cost", "NULL", "TRUE", "0", "-1", "0.5", "1e300", "1e-300", "''", "'1'",
    "9223372036854775807", "'0001-01-01'", "'9999-12-31'", "'1 us'", "count(*)", "INTERVAL '1 month'", "now()",
    "ts::date", "(cost > 1)", "max(ts)", "extract(hour from ts)",
]  # fmt: skip


def mutate_statement(random):
    words = list(random.choice(WORD_LISTS))
    for _ in range(random.choice([1, 1, 2, 3])):
        operand_indices = [index for index, word in enumerate(words) if word in OPERANDS or word[0] in "'0123456789"]
        if operand_indices and random.random() < 0.6:
            expression = f"({random.choice(OPERANDS)} {random.choice('+-*/%=<')} {random.choice(OPERANDS)})"
            words[random.choice(operand_indices)] = random.choice([*OPERANDS, *[expression] * 15])
        else:
            index = random.randrange(len(words) + 1)
            words[index : index + random.randint(0, 1)] = random.sample(random.choice(WORD_LISTS), random.randint(0, 1))
    return " ".join(words)


def run_statement(sql):
    with contextlib.suppress(DraftmarkError):
        if isinstance(parse_statement(sql), Select):
            run_query(sql, ExactSource(generate_rows(50))).table.validate(full=True)


@pytest.mark.parametrize("seed", range(2))
def test_mutated_statements_raise_no_internal_error(seed):
    random = Random(seed)
    for _ in range(2000):
        run_statement(mutate_statement(random))
