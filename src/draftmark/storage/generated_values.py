"""Reads rows with generated columns, whose values no file and no block has."""

from collections.abc import Callable, Iterable, Iterator, Sequence

import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.scan.predicates import collect_columns, list_conjuncts, match_rows
from draftmark.sql.aggregation import And, Predicate
from draftmark.sql.arrays import filter_table
from draftmark.sql.generated_columns import append_generated_values, bind_generated_columns

# Returns the given columns of the rows that match a predicate. Neither has a generated column.
StoredRowReader = Callable[[Sequence[str], Predicate], Iterable[pa.Table]]


def reads_generated_columns(schema: TableSchema, column_names: Sequence[str], predicate: Predicate) -> bool:
    names = schema.generated_columns
    return bool(names) and not {*column_names, *collect_columns(predicate)}.isdisjoint(names)


def read_generated_rows(
    schema: TableSchema, column_names: Sequence[str], predicate: Predicate, read_stored_rows: StoredRowReader
) -> Iterator[pa.Table]:
    """Call `read_stored_rows` at once, so that it pins its files. Any thread may consume the result.

    Inserts and ADD COLUMN refuse undefined values. A row that was inserted during the latter has NULL instead.
    """
    conjuncts = list_conjuncts(predicate)
    remainder = And(tuple(each for each in conjuncts if reads_generated_columns(schema, (), each)))
    names = {*column_names, *collect_columns(remainder)}
    generated = {name: each for name, each in bind_generated_columns(schema).items() if name in names}
    stored_names = sorted(names.union(*(each.input_names for each in generated.values())) - generated.keys())
    chunks = read_stored_rows(stored_names, And(tuple(each for each in conjuncts if each not in remainder.operands)))

    def generate_chunks() -> Iterator[pa.Table]:
        for chunk in chunks:
            for rows in append_generated_values(generated.values(), chunk, raises_errors=False):
                if len(rows := filter_table(rows.select(column_names), match_rows(remainder, rows))):
                    yield rows

    return generate_chunks()
