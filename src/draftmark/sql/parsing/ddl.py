"""Parsing and validation of table and user statements."""

from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace
from sqlglot.tokens import Token, TokenType

from draftmark.catalog.access import PRIVILEGES, ROLES, Privilege
from draftmark.catalog.column_types import COLUMN_TYPES_BY_NAME, MAX_NUMERIC_PRECISION, ColumnType
from draftmark.catalog.schema import MAX_NAME_BYTES, Column, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.expressions import build_invalid_error, build_unsupported_error
from draftmark.sql.generated_columns import format_expression
from draftmark.sql.parsing import statements
from draftmark.sql.parsing.table_definitions import append_column, apply_create_options
from draftmark.sql.parsing.tokens import QUOTED_TYPES, STRING_TYPES, check_limit, check_schema_name, fold_identifier

_TABLE_OPTIONS = ("time_column", "group_columns", "placement", "retention", "version_column")
_ALTERABLE_OPTIONS = ("group_columns", "retention")
_TABLE_CONSTRAINTS = frozenset({"primary key", "foreign key", "unique", "check", "constraint", "like"})
_MAX_SETTING_LENGTH = 1000
MAX_GRANTEE_COUNT = 100  # Their records change in one transaction of the coordinator.

ItemT = TypeVar("ItemT")


class TokenReader:
    def __init__(self, tokens: list[Token]) -> None:
        self._tokens = tokens
        self._index = 0

    @property
    def is_at_end(self) -> bool:
        return self._index == len(self._tokens)

    @property
    def remaining_tokens(self) -> list[Token]:
        return self._tokens[self._index :]

    def peek_word(self, offset: int = 0) -> str:
        """Return a keyword or symbol in lowercase, or "" for a quoted token or the end."""
        if self._index + offset >= len(self._tokens):
            return ""
        token = self._tokens[self._index + offset]
        return "" if token.token_type in QUOTED_TYPES else token.text.lower()

    def accept_words(self, *words: str) -> bool:
        is_match = all(self.peek_word(offset) == word for offset, word in enumerate(words))
        self._index += len(words) if is_match else 0
        return is_match

    def build_syntax_error(self, expected: str) -> DraftmarkError:
        found = "the end of the statement" if self.is_at_end else f'"{self.peek_word() or "a quoted token"}"'
        return DraftmarkError(ErrorCode.SYNTAX_ERROR, f"syntax error: expected {expected}, found {found}")

    def expect_word(self, word: str) -> None:
        if not self.accept_words(word):
            raise self.build_syntax_error(f'"{word.upper()}"')

    def expect_end(self, statement_name: str) -> None:
        if not self.is_at_end:
            raise build_unsupported_error(f"{self.peek_word().upper() or 'a quoted token'} in {statement_name}")

    def read_token(self, expected: str) -> Token:
        if self.is_at_end:
            raise self.build_syntax_error(expected)
        self._index += 1
        return self._tokens[self._index - 1]

    def read_string(self, expected: str) -> str:
        if self.is_at_end or self._tokens[self._index].token_type not in STRING_TYPES:
            raise DraftmarkError(ErrorCode.SYNTAX_ERROR, f"syntax error: expected {expected} in single quotes")
        return self.read_token(expected).text

    def read_name(self, expected: str) -> str:
        is_quoted = not self.is_at_end and self._tokens[self._index].token_type is TokenType.IDENTIFIER
        if not is_quoted and not self.peek_word().replace("$", "_").isidentifier():
            raise self.build_syntax_error(expected)
        name = fold_identifier(self.read_token(expected).text, is_quoted)
        if not name or not name.isprintable():
            raise build_invalid_error(f"{expected} must be non-empty and printable, but is {name!r}")
        check_limit(f"the length in bytes of {expected}", len(name.encode()), MAX_NAME_BYTES)
        return name

    def read_table_name(self) -> str:
        """A cluster answers to every database name, so any can precede the schema."""
        names = [self.read_name("a table name")]
        while len(names) < 3 and self.accept_words("."):
            names.append(self.read_name("a table name"))
        if len(names) > 1:
            check_schema_name(names[-2])
        return names[-1]


def _read_type_modifiers(reader: TokenReader) -> list[int]:
    modifiers: list[int] = []
    if reader.accept_words("("):
        while not modifiers or reader.accept_words(","):
            if not reader.peek_word().isdecimal() or len(reader.peek_word()) > 9:
                raise reader.build_syntax_error("an unsigned integer as the type modifier")
            modifiers.append(int(reader.read_token("a type modifier").text))
        reader.expect_word(")")
    return modifiers


def _read_column_type(reader: TokenReader, name: str) -> Column:
    type_name = reader.read_token("a type").text.lower()
    if type_name not in COLUMN_TYPES_BY_NAME:
        hint = f"the types are {', '.join(sorted(ColumnType)).upper()}"
        raise build_unsupported_error(f'type {type_name.upper()} of column "{name}"', hint)
    column_type, modifiers = COLUMN_TYPES_BY_NAME[type_name], _read_type_modifiers(reader)
    suffix = f"({', '.join(map(str, modifiers))})" if modifiers else ""
    construct = f'type {type_name.upper()}{suffix} of column "{name}"'
    if column_type is ColumnType.NUMERIC:
        precision, scale = [*modifiers, 0, 0][:2]
        if len(modifiers) > 2 or not max(scale, 1) <= precision <= MAX_NUMERIC_PRECISION:
            hint = f"use NUMERIC(p, s) with 1 <= p <= {MAX_NUMERIC_PRECISION} and 0 <= s <= p, or DOUBLE PRECISION"
            raise build_unsupported_error(construct, hint)
        return Column(name, column_type, precision=precision, scale=scale)
    if type_name == "float" and len(modifiers) == 1 and 1 <= modifiers[0] <= 53:  # The bits of the significand.
        return Column(name, ColumnType.REAL if modifiers[0] <= 24 else ColumnType.DOUBLE)
    is_lossless = type_name + suffix in ("timestamp(6)", "timestamptz(6)")
    if modifiers and not is_lossless and not (column_type is ColumnType.TEXT and len(modifiers) == 1):
        raise build_unsupported_error(construct)
    has_time_zone = type_name == "timestamptz"
    if type_name == "timestamp" and not reader.accept_words("without", "time", "zone"):
        has_time_zone = reader.accept_words("with", "time", "zone")
    return Column(name, column_type, has_time_zone)


def _read_generation_expression(reader: TokenReader) -> str:
    """Read what follows "GENERATED ALWAYS AS ("."""
    tokens, depth = [], 0
    while depth or not reader.accept_words(")"):
        depth += (reader.peek_word() == "(") - (reader.peek_word() == ")")
        tokens.append(reader.read_token('")"'))
    if not tokens:
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "syntax error: the generation expression is empty")
    reader.expect_word("stored")
    return format_expression(tokens)


def _read_column(reader: TokenReader) -> tuple[Column, bool, bool]:
    """Return a column definition, and whether it is declared NOT NULL, and PRIMARY KEY."""
    if reader.peek_word() in _TABLE_CONSTRAINTS:
        raise build_unsupported_error(f"{reader.peek_word().upper()} in a table definition")
    name = reader.read_name("a column name")
    if reader.peek_word() in ("", ",", ")"):
        raise reader.build_syntax_error(f'the type of column "{name}"')
    column = _read_column_type(reader, name)
    if reader.accept_words("generated", "always", "as", "("):
        column = replace(column, expression=_read_generation_expression(reader))
    is_key = reader.accept_words("primary key")
    is_not_null = not reader.accept_words("null") and reader.accept_words("not", "null")
    is_key = is_key or reader.accept_words("primary key")
    if reader.peek_word() not in ("", ",", ")"):
        raise build_unsupported_error(f'{reader.peek_word().upper()} in the definition of column "{name}"')
    return column, is_not_null, is_key


def _read_key_constraint(reader: TokenReader) -> list[str] | None:
    """Return the columns of [CONSTRAINT name] PRIMARY KEY (...), or None if it does not follow."""
    if is_named := reader.accept_words("constraint"):
        reader.read_name("a constraint name")
    if not reader.accept_words("primary key"):
        if is_named:
            raise build_unsupported_error("CONSTRAINT in a table definition", "only PRIMARY KEY is supported")
        return None
    reader.expect_word("(")
    names = [reader.read_name("a column name")]
    while reader.accept_words(","):
        names.append(reader.read_name("a column name"))
    reader.expect_word(")")
    return names


def read_options(reader: TokenReader, has_values: bool = True) -> dict[str, str]:
    options: dict[str, str] = {}
    reader.expect_word("(")
    while not options or reader.accept_words(","):
        name = reader.read_name("an option name")
        if name not in _TABLE_OPTIONS:
            raise build_unsupported_error(f'table option "{name}"', f"the options are {', '.join(_TABLE_OPTIONS)}")
        if name in options:
            raise build_invalid_error(f'table option "{name}" is specified more than once')
        options[name] = ""
        if has_values:
            reader.expect_word("=")
            options[name] = reader.read_string(f"the value of {name}")
    reader.expect_word(")")
    return options


def _check_nullability(not_null_names: list[str], required_names: tuple[str, ...]) -> None:
    for name in not_null_names:
        if name not in required_names:
            raise build_unsupported_error(
                f'NOT NULL on column "{name}"', "only the time_column and a primary key refuse NULL"
            )


def _parse_create_table(reader: TokenReader) -> statements.CreateTable:
    if_not_exists = reader.accept_words("if", "not", "exists")
    schema = TableSchema(reader.read_table_name(), ())
    if not reader.accept_words("("):
        reader.expect_end("CREATE TABLE")
        raise reader.build_syntax_error("a column list")
    if reader.accept_words("like"):
        template_name = reader.read_table_name()
        if not reader.accept_words("including", "all", ")"):
            raise build_unsupported_error("this form of LIKE", "only (LIKE table INCLUDING ALL) is supported")
        return statements.CreateTable(schema, if_not_exists, template_name)
    not_null_names, keys = [], list[list[str]]()
    while not (schema.columns or keys) or reader.accept_words(","):
        if key_names := _read_key_constraint(reader):
            keys.append(key_names)
            continue
        column, is_not_null, is_key = _read_column(reader)
        schema = append_column(schema, column)
        keys += [[column.name]] if is_key else []
        not_null_names += [column.name] if is_not_null else []
    reader.expect_word(")")
    if len(keys) > 1:
        raise build_invalid_error(f'multiple primary keys for table "{schema.name}" are not allowed')
    schema = apply_create_options(schema, read_options(reader) if reader.accept_words("with") else {}, *keys)
    _check_nullability(not_null_names, schema.required_columns)
    return statements.CreateTable(schema, if_not_exists)


def _parse_alter_table(reader: TokenReader) -> statements.AlterTable | statements.ReplaceTable:
    table_name = reader.read_table_name()
    if reader.accept_words("add"):
        reader.accept_words("column")
        if_not_exists = reader.accept_words("if", "not", "exists")
        column, is_not_null, is_key = _read_column(reader)
        if is_key:
            raise build_unsupported_error("adding a PRIMARY KEY", "declare it in CREATE TABLE")
        _check_nullability([column.name] if is_not_null else [], ())
        return statements.AddColumn(table_name, column, if_not_exists)
    if reader.accept_words("drop"):
        reader.accept_words("column")
        if_exists = reader.accept_words("if", "exists")
        column_name = reader.read_name("a column name")
        return statements.DropColumn(table_name, column_name, if_exists, _read_drop_behavior(reader))
    if reader.accept_words("set", "(", "replace_with", "="):  # The form of an option is valid in PostgreSQL's grammar.
        source_name = reader.read_string("the value of replace_with")
        reader.expect_word(")")
        return statements.ReplaceTable(table_name, source_name)
    if reader.accept_words("rename", "to"):
        return statements.RenameTable(table_name, reader.read_name("a table name"))
    if reader.accept_words("rename"):
        reader.accept_words("column")
        column_name = reader.read_name("a column name")
        reader.expect_word("to")
        return statements.RenameColumn(table_name, column_name, reader.read_name("a column name"))
    if (has_values := reader.accept_words("set")) or reader.accept_words("reset"):
        options = {name: text if has_values else None for name, text in read_options(reader, has_values).items()}
        for name in options.keys() - _ALTERABLE_OPTIONS:
            hint = f"only {' and '.join(_ALTERABLE_OPTIONS)} can change"
            raise build_unsupported_error(f'changing table option "{name}"', hint)
        return statements.SetTableOptions(table_name, options)
    reader.expect_end("ALTER TABLE")
    raise reader.build_syntax_error("ADD, DROP, RENAME, SET or RESET")


def _read_drop_behavior(reader: TokenReader) -> bool:
    """Return whether it is CASCADE."""
    return not reader.accept_words("restrict") and reader.accept_words("cascade")


def _parse_drop_table(reader: TokenReader) -> statements.DropTable:
    if_exists = reader.accept_words("if", "exists")
    return statements.DropTable(reader.read_table_name(), if_exists, _read_drop_behavior(reader))


def _parse_drop_view(reader: TokenReader) -> statements.DropView:
    if_exists = reader.accept_words("if", "exists")
    return statements.DropView(reader.read_table_name(), if_exists, _read_drop_behavior(reader))


def _parse_alter_view(reader: TokenReader) -> statements.RenameTable:
    view_name = reader.read_table_name()
    if not reader.accept_words("rename", "to"):
        raise build_unsupported_error("ALTER VIEW other than RENAME TO", "use CREATE OR REPLACE VIEW")
    return statements.RenameTable(view_name, reader.read_name("a view name"), requires_view=True)


def _parse_optimize_table(reader: TokenReader) -> statements.OptimizeTable:
    return statements.OptimizeTable(reader.read_table_name())


def read_user_attributes(reader: TokenReader, user_name: str) -> statements.AlterUser:
    password, role = None, None
    reader.accept_words("with")
    while True:
        if password is None and reader.accept_words("password"):
            password = reader.read_string("the password")
            if not password:
                raise build_invalid_error("the password must not be empty")
        elif role is None and reader.accept_words("role"):
            role_name = reader.read_token("a role").text.lower()
            role = next((known_role for known_role in ROLES if known_role == role_name), None)
            if role is None:
                raise build_invalid_error(f'ROLE must be restricted, reader, writer or admin, not "{role_name}"')
        else:
            return statements.AlterUser(user_name, password, role)


def _parse_create_user(reader: TokenReader) -> statements.CreateUser:
    attributes = read_user_attributes(reader, reader.read_name("a user name"))
    if attributes.password is None:
        raise reader.build_syntax_error("PASSWORD")
    return statements.CreateUser(attributes.user_name, attributes.password, attributes.role or "reader")


def _read_setting_name(reader: TokenReader) -> str:
    parts = [reader.read_name("a setting's name")]
    while reader.accept_words("."):
        parts.append(reader.read_name("a setting's name"))
    if not (name := ".".join(parts).lower()).startswith("draftmark."):
        raise build_unsupported_error("ALTER USER ... SET of a setting other than draftmark.*")
    return name


def _read_setting_value(reader: TokenReader) -> str | None:
    """Return None for DEFAULT."""
    if not reader.accept_words("to"):
        reader.expect_word("=")
    if reader.accept_words("default"):
        return None
    prefix = "".join(symbol for symbol in "+-." if reader.accept_words(symbol))  # sqlglot splits these from a number.
    value = prefix + reader.read_token("a value").text
    check_limit("the length of a user's setting", len(value), _MAX_SETTING_LENGTH)
    return value


def _parse_alter_user(reader: TokenReader) -> statements.AlterUser:
    user_name = reader.read_name("a user name")
    if reader.accept_words("reset"):
        name = None if reader.accept_words("all") else _read_setting_name(reader)
        return statements.AlterUser(user_name, setting=(name, None))
    if reader.accept_words("set"):
        return statements.AlterUser(user_name, setting=(_read_setting_name(reader), _read_setting_value(reader)))
    attributes = read_user_attributes(reader, user_name)
    if attributes.password is None and attributes.role is None:
        raise reader.build_syntax_error("PASSWORD, ROLE, SET or RESET")
    return attributes


def _parse_drop_user(reader: TokenReader) -> statements.DropUser:
    if_exists = reader.accept_words("if", "exists")
    return statements.DropUser(reader.read_name("a user name"), if_exists)


_PARSERS = {
    ("create", "table"): _parse_create_table,
    ("alter", "table"): _parse_alter_table,
    ("drop", "table"): _parse_drop_table,
    ("alter", "view"): _parse_alter_view,
    ("drop", "view"): _parse_drop_view,
    ("optimize", "table"): _parse_optimize_table,
    ("create", "user"): _parse_create_user,
    ("alter", "user"): _parse_alter_user,
    ("alter", "role"): _parse_alter_user,
    ("drop", "user"): _parse_drop_user,
    ("drop", "role"): _parse_drop_user,
}


def parse_truncate(tokens: list[Token]) -> statements.TruncateTable:
    reader = TokenReader(tokens[1:])
    reader.accept_words("table")
    statement = statements.TruncateTable(reader.read_table_name())
    reader.expect_end("TRUNCATE")
    return statement


def read_list(reader: TokenReader, read_item: Callable[[], ItemT]) -> tuple[ItemT, ...]:
    items = [read_item()]
    while reader.accept_words(","):
        items.append(read_item())
    return tuple(dict.fromkeys(items))


def _read_privilege(reader: TokenReader) -> Privilege:
    for privilege in PRIVILEGES:
        if reader.accept_words(privilege.lower()):
            return privilege
    raise reader.build_syntax_error("SELECT, INSERT or ALL")


def parse_grant(tokens: list[Token]) -> statements.ChangeGrants:
    """Parse a statement that starts with GRANT or REVOKE."""
    is_grant, reader = tokens[0].text.lower() == "grant", TokenReader(tokens[1:])
    has_all = reader.accept_words("all", "privileges") or reader.accept_words("all")
    privileges = PRIVILEGES if has_all else read_list(reader, lambda: _read_privilege(reader))
    reader.expect_word("on")
    if reader.accept_words("all", "tables"):
        raise build_unsupported_error("ON ALL TABLES", "list the tables, or use the role reader or writer")
    reader.accept_words("table")
    table_names = read_list(reader, reader.read_table_name)
    reader.expect_word("to" if is_grant else "from")
    user_names = read_list(reader, lambda: reader.read_name("a user name"))
    check_limit("the number of users", len(user_names), MAX_GRANTEE_COUNT)
    statement = statements.ChangeGrants("GRANT" if is_grant else "REVOKE", privileges, table_names, user_names)
    reader.expect_end(statement.command)
    return statement


def parse_show(tokens: list[Token]) -> statements.Show:
    """Parse what follows SHOW."""
    reader = TokenReader(tokens)
    for subject in ("users", "roles", "queries"):
        if reader.accept_words(subject):
            reader.expect_end("SHOW")
            return statements.Show(subject)
    raise build_unsupported_error("SHOW of anything but ROLES, USERS or QUERIES")


def parse_definition(tokens: list[Token]) -> statements.Statement:
    """Parse a statement that starts with CREATE, ALTER, DROP or OPTIMIZE."""
    reader = TokenReader(tokens)
    words = (reader.peek_word(), reader.peek_word(1))
    statement_name = " ".join(words).upper().strip()
    if words not in _PARSERS:
        raise build_unsupported_error(statement_name)
    reader.accept_words(*words)
    statement: statements.Statement = _PARSERS[words](reader)  # type: ignore[assignment]
    reader.expect_end(statement_name)
    return statement
