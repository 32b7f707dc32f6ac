"""Parameters whose types the client leaves to the server. Each takes the type that a string literal would."""

from collections.abc import Mapping, Sequence

from draftmark.sql.expressions import NUMBER_TYPES, TIME_TYPES, Constant, Expression, SqlType

SAMPLE_TEXTS = {
    **dict.fromkeys((*NUMBER_TYPES, SqlType.BOOLEAN, SqlType.TEXT), "1"),
    **dict.fromkeys(TIME_TYPES, "2000-01-01"),
    SqlType.INTERVAL: "1 day",
}
# By function, a valid value of each argument that is a text of a fixed form.
_ARGUMENT_TEXTS: dict[str, tuple[str | None, ...]] = {
    "date_trunc": ("day", None, "UTC"),
    "date_part": ("day",),
    "timezone": ("UTC",),
    "to_char": (None, "9"),
    **dict.fromkeys(("like", "ilike"), (None, None, "!")),
}
# The same for constants that are valid only together, so that a parameter among them replaces all.
DEPENDENT_ARGUMENT_TEXTS: dict[str, tuple[str | None, ...]] = {
    **dict.fromkeys(("to_date", "to_timestamp"), ("2000-01-01", "YYYY-MM-DD")),
    "width_bucket": (None, "1", "2", None),
}
# By operator and the type of its other operand, where the type of a string literal would be ambiguous.
_OPERAND_TYPES = {
    **{(name, sql_type): SqlType.INTERVAL for name in "+-" for sql_type in TIME_TYPES},
    **{(name, SqlType.DATE): SqlType.INTEGER for name in "+-"},
    **{(name, SqlType.INTERVAL): SqlType.TIMESTAMPTZ for name in "+-"},
    **{(name, SqlType.INTERVAL): SqlType.DOUBLE for name in "*/"},
    **{("round", sql_type): SqlType.INTEGER for sql_type in NUMBER_TYPES},
    ("negate", SqlType.UNKNOWN): SqlType.NUMERIC,
}


class UntypedParameter(str):
    """Stands for a parameter, or for the elements of an array parameter, while its statement is described."""

    type = SqlType.UNKNOWN
    is_array = False
    sample_text: str | None = None  # Replaces the value of its type in SAMPLE_TEXTS.
    number_text: str | None = None  # The same, but only if its type is a number.

    def resolve_type(self, sql_type: SqlType) -> str:
        """Return the text of a value to plan with. As in PostgreSQL, the first cast decides the type."""
        if self.type is SqlType.UNKNOWN:
            self.type = SqlType.NUMERIC if sql_type is SqlType.WIDE_INTEGER else sql_type
        number_text = self.number_text if sql_type in NUMBER_TYPES else None
        return self.sample_text or number_text or (self if sql_type is SqlType.TEXT else SAMPLE_TEXTS[sql_type])


Parameters = Mapping[str, UntypedParameter] | None  # By the digits of their placeholders.


def find_argument_hint(name: str, arguments: Sequence[Expression], index: int) -> Constant | SqlType | None:
    """Return the value or the type of a parameter at `arguments[index]`, if function `name` needs a particular one."""
    texts = _ARGUMENT_TEXTS.get(name, ())
    if len(arguments) > 1 and index < len(texts) and texts[index]:
        return Constant(texts[index], SqlType.TEXT)
    if (name, index) == ("width_bucket", 3):
        return SqlType.INTEGER
    other_type = arguments[index - 1].type
    if index == 0 and name == "-" and other_type in TIME_TYPES:
        return other_type
    if (name, index, other_type) == ("date_bin", 2, SqlType.DATE):
        return SqlType.TIMESTAMPTZ
    return None if (name, index) == ("round", 0) else _OPERAND_TYPES.get((name, other_type))
