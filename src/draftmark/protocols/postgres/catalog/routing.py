"""Decides whether a query reads a user table."""

import re
from enum import Enum, auto

from sqlglot import exp

from draftmark.errors import DraftmarkError
from draftmark.protocols.postgres.errors import PostgresError, SqlState, convert_error
from draftmark.protocols.postgres.statements import Statement
from draftmark.sql.parsing.tokens import fold_identifier, parse_tokens, tokenize_statement

CATALOG_SCHEMAS = ("pg_catalog", "information_schema")
MAX_CATALOG_SQL_LENGTH = 100_000

# FROM, a name that is not called, and then a clause: not the FROM of EXTRACT or IS DISTINCT FROM.
_TABLE_REFERENCE = re.compile(
    r'(?<!distinct )\bfrom\s+[a-z_"][\w."]*+(?:\s+(?:as\s+)?[\w"]+)??\s*(?:$|(?:where|group|order|limit|join)\b)'
)
_OID_ARRAY = re.compile(r"""('[^']*+'|"[^"]*+")|(?<![\w.])oid\[\]""", re.IGNORECASE)
_CATALOG_REFERENCE = re.compile(r"(?<!distinct )\bfrom\s+(?:pg_[\w.]++(?!\s*\))|information_schema\.)")


def is_plain_table_query(statement: Statement) -> bool:
    """Recognize most queries of user tables without parsing them. False means only that parsing must decide."""
    text = " ".join(statement.fragments).lower()
    if "pg_" in text or "information_schema" in text or statement.keyword == "with":
        return False
    return _TABLE_REFERENCE.search(_remove_strings(statement)) is not None


def _remove_strings(statement: Statement) -> str:
    return " ".join(" ".join(statement.fragments).lower().split("'")[::2])


def parse_query(sql: str) -> exp.Expr:
    text = _OID_ARRAY.sub(lambda match: match[1] or "ARRAY<oid>", sql)  # sqlglot cannot parse oid[].
    try:
        return parse_tokens(tokenize_statement(text), text, sql)
    except DraftmarkError as error:
        raise convert_error(error) from None


def parse_template(statement: Statement) -> exp.Expr:
    """Parse a statement with its placeholders, under the same limits as any other."""
    sql = statement.bind_parameters([f"${number}" for number in range(1, statement.parameter_count + 1)])
    if len(sql) > MAX_CATALOG_SQL_LENGTH:
        raise PostgresError(
            SqlState.PROGRAM_LIMIT_EXCEEDED, f"the statement exceeds {MAX_CATALOG_SQL_LENGTH} characters"
        )
    return parse_query(sql)


def list_relations(tree: exp.Expr) -> list[exp.Table]:
    """Return the references to stored tables: not those to functions or common table expressions."""
    return [
        table for table in tree.find_all(exp.Table) if isinstance(table.this, exp.Identifier) and not _is_cte(table)
    ]


def _fold_name(identifier: exp.Expr | None) -> str | None:
    return fold_identifier(identifier.name, bool(identifier.args.get("quoted"))) if identifier else None


def _is_cte(table: exp.Table) -> bool:
    """A common table expression is visible in its query, in later ones of its WITH, and in itself if recursive."""
    node: exp.Expr = table
    while not table.db and (parent := node.parent) is not None:
        if isinstance(parent, exp.With):
            visible = parent.expressions if parent.recursive else parent.expressions[: node.index]
        else:
            visible = parent.ctes if isinstance(parent, exp.Query) and not isinstance(node, exp.With) else []
        if any(_fold_name(cte.args["alias"].this) == _fold_name(table.this) for cte in visible):
            return True
        node = parent
    return False


def _has_non_integer_step(series: exp.GenerateSeries) -> bool:
    """The catalog engine generates only integers as PostgreSQL does."""
    step = series.args.get("step")
    return step is not None and not step.is_int


class Route(Enum):
    GATEWAY = auto()
    CATALOG = auto()
    GENERATED_ROWS = auto()  # Without a table: the gateway if it can plan the query, and otherwise the catalog.


def _is_constant_list(tree: exp.Expr) -> bool:
    """Return whether `tree` is a SELECT without a clause, subquery, aggregate or window."""
    if not isinstance(tree, exp.Select) or any(value for key, value in tree.args.items() if key != "expressions"):
        return False
    return not any(each.find(exp.Select, exp.Values, exp.AggFunc, exp.Window) for each in tree.expressions)


def choose_route(statement: Statement) -> Route:
    """As in PostgreSQL, pg_catalog precedes public: a user table named pg_* must be qualified."""
    try:
        tree = parse_template(statement)
    except PostgresError as error:
        if error.state is SqlState.PROGRAM_LIMIT_EXCEEDED and _CATALOG_REFERENCE.search(_remove_strings(statement)):
            raise
        return Route.GATEWAY  # It reports the syntax error or the exceeded limit.
    if not (tables := list_relations(tree)):
        if any(map(_has_non_integer_step, tree.find_all(exp.GenerateSeries))):
            return Route.GATEWAY
        return Route.CATALOG if _is_constant_list(tree) else Route.GENERATED_ROWS
    reads_only_catalog = all(
        table.db.lower() in CATALOG_SCHEMAS if table.db else table.name.lower().startswith("pg_") for table in tables
    )
    return Route.CATALOG if reads_only_catalog else Route.GATEWAY
