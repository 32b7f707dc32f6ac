"""Set DIFFERENTIAL_SEEDS=first:end to run other seeds, and pass -s to see the refusals."""

import os
from random import Random

import pytest

from tests.differential.comparison import InvalidQueryError, RefusalError
from tests.differential.grammar import QueryGenerator
from tests.differential.tables import generate_joined_table, generate_table

QUERY_COUNT = 250


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("DIFFERENTIAL_SEEDS", "0:6").split(":"))))
def test_exact_mode_agrees_with_postgres(databases, seed):
    random, table_name = Random(seed), f"differential_{seed}"
    columns, options = generate_table(random)
    generator = QueryGenerator(random, table_name, columns)
    definitions = ", ".join(f"{column.name} {column.type_name}" for column in columns)
    row_counts, refusal_count, mismatches = [], 0, []
    joined = generate_joined_table(random, columns)
    with (
        databases.create_table(table_name, definitions, [column.values for column in columns], options),
        databases.create_table(f"{table_name}_joined", ", ".join(joined), list(joined.values())),
    ):
        for query in (generator.generate_query() for _ in range(QUERY_COUNT)):
            try:
                row_counts.append(len(databases.compare_results(query)))
            except InvalidQueryError as error:
                print(f"invalid: {str(error).splitlines()[0]}")
            except RefusalError as error:
                refusal_count += 1
                print(f"refused: {error} in {query.sql!r}")
            except AssertionError as error:
                mismatches.append(f"mismatch: {error}")
    print(f"total: {len(row_counts)} agree, {refusal_count} refused, {len(mismatches)} differ")
    assert not mismatches, "\n".join([definitions, *mismatches])
    assert len(row_counts) >= 0.85 * (len(row_counts) + refusal_count)
    assert sum(map(bool, row_counts)) >= 0.5 * QUERY_COUNT
