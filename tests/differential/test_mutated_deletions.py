"""A DELETE with random mistakes is refused, or selects as many rows as PostgreSQL deletes."""

from random import Random

import psycopg
import pytest

from draftmark.errors import DraftmarkError
from draftmark.sql.parsing.parser import parse_statement

CLAUSES = [
    "AS m WHERE m.id = 1",
    "WHERE id IN ( 1 , 2 ) OR lane = 'a'",
    "WHERE NOT id BETWEEN 1 AND 5 AND lane IS NOT NULL",
    "WHERE lane NOT LIKE 'a%' AND id % 2 <> - 1",
    "WHERE flag IS TRUE OR CASE WHEN id > 3 THEN flag END",
    "/* a /* b */ c */ WHERE id < 3 /* d */ AND flag",
    "WHERE id IN ( SELECT max ( id ) FROM mutated WHERE flag )",
    "WHERE CAST ( id AS text ) = '1' OR coalesce ( id , 0 ) :: int > 6",
]
OTHER_WORDS = """{# #} -- # == <=> && || ! != ~ + ^ * / . ? @ ` [ ] XOR DIV ISNULL ONLY FOR ON N'a' E'a' 1e "" ANY"""
WORDS = [*(word for text in (*CLAUSES, OTHER_WORDS) for word in text.split()), "\r", "\n", "\xa0"]


def mutate_clause(random):
    words = random.choice(CLAUSES).split()
    for _ in range(random.choice([1, 1, 2, 3])):
        index = random.randrange(len(words) + 1)
        words[index : index + random.choice([0, 1, 1, 9])] = random.sample(WORDS, random.randint(0, 1))
    return "".join(word + " " * (random.random() < 0.9) for word in words)


def count_deleted_rows(connection, sql):
    try:
        with connection.transaction(force_rollback=True):
            return connection.execute(sql).rowcount
    except psycopg.Error:
        return 0


def test_mutated_delete_removes_no_other_rows_than_in_postgres(databases):
    columns = [[*range(11), None], ["a", "ab", "b", None] * 3, [True, False, None] * 4]
    random, differences, answered_count = Random(1), [], 0
    with databases.create_table("mutated", "id INT, lane TEXT, flag BOOLEAN", columns):
        for clause in dict.fromkeys(mutate_clause(random) for _ in range(40_000)):
            try:
                parse_statement(f"DELETE FROM mutated {clause}")
                row_count = databases.client.query(f"SELECT COUNT(*) FROM mutated {clause}", mode="model").rows[0][0]
            except DraftmarkError:
                continue
            answered_count += 1
            if row_count != count_deleted_rows(databases.expected, f"DELETE FROM mutated {clause}"):
                differences.append(clause)
    assert not differences, "\n".join(map(repr, differences))
    assert answered_count > 500


@pytest.mark.parametrize(
    "sql",
    [
        *("DELETE FROM t AS", "DELETE FROM t {# WHERE id = 1 #}", "DELETE FROM t WHERE id IN (, 1)"),
        *("DELETE FROM t /*/* WHERE id = 1 */", "DELETE FROM t 'WHERE id = 1'", "TRUNCATE t {# _old #}"),
        *("DROP TABLE N't'", "SELECT count(*) FROM t {# WHERE id = 1 #}"),
    ],
)
def test_malformed_statement_is_a_syntax_error(sql):
    with pytest.raises(DraftmarkError, match="syntax error"):
        parse_statement(sql)
