"""What one pass over the models adds up."""

from typing import NamedTuple


class Operand(NamedTuple):
    column: str | None = None  # None counts rows.
    unit: float = 1.0  # Of the sums: a power of two.
    minimum: float = 0.0  # The limits of the matching values. Both are 0 if the values are only counted.
    maximum: float = 0.0
    counts_values: bool = False  # Whether the groups' COUNT is that of the column's values, and there is no sum.
