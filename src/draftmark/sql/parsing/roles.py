"""Parsing of CREATE ROLE, and of GRANT and REVOKE of roles."""

from sqlglot.tokens import Token

from draftmark.catalog.access import PRIVILEGES
from draftmark.sql.expressions import build_unsupported_error
from draftmark.sql.parsing import statements
from draftmark.sql.parsing.ddl import MAX_GRANTEE_COUNT, TokenReader, parse_grant, read_list, read_user_attributes
from draftmark.sql.parsing.tokens import check_limit

_PRIVILEGE_WORDS = ("all", *map(str.lower, PRIVILEGES))


def parse_create_role(tokens: list[Token]) -> statements.CreateUser:
    reader = TokenReader(tokens[2:])
    role_name = reader.read_name("a role name")
    reader.accept_words("with")
    reader.accept_words("nologin")
    attributes = read_user_attributes(reader, role_name)
    if attributes.password is not None or reader.peek_word() == "login":
        raise build_unsupported_error("CREATE ROLE with LOGIN or PASSWORD", "use CREATE USER")
    reader.expect_end("CREATE ROLE")
    return statements.CreateUser(role_name, None, attributes.role or "restricted")


def parse_any_grant(tokens: list[Token]) -> statements.ChangeGrants | statements.ChangeMemberships:
    """Parse a statement that starts with GRANT or REVOKE."""
    is_grant, reader = tokens[0].text.lower() == "grant", TokenReader(tokens[1:])
    if reader.peek_word() in _PRIVILEGE_WORDS or "on" in map(reader.peek_word, range(len(tokens))):
        return parse_grant(tokens)
    role_names = read_list(reader, lambda: reader.read_name("a role name"))
    reader.expect_word("to" if is_grant else "from")
    user_names = read_list(reader, lambda: reader.read_name("a user name"))
    check_limit("the number of users", len(user_names), MAX_GRANTEE_COUNT)
    statement = statements.ChangeMemberships("GRANT" if is_grant else "REVOKE", role_names, user_names)
    reader.expect_end(statement.command)
    return statement
