"""Checks of statements that have not run, since their errors in PostgreSQL would prevent a change."""

from collections.abc import Sequence
from functools import partial

from draftmark.errors import DraftmarkError
from draftmark.protocols.postgres import commands
from draftmark.protocols.postgres.copy import parse_copy
from draftmark.protocols.postgres.errors import PostgresError, convert_error
from draftmark.protocols.postgres.executor import QUERY_KEYWORDS, Executor
from draftmark.protocols.postgres.settings import Settings
from draftmark.protocols.postgres.statements import Statement
from draftmark.sql.parsing.tokens import check_postgres_syntax

MAX_PENDING_COUNT = 32


async def check_syntax(executor: Executor, statement: Statement, literals: Sequence[str], is_strict: bool) -> None:
    """With `is_strict`, PostgreSQL's parser must also accept a query or a session command."""
    if commands.is_session_command(statement):
        commands.parse_command(sql := statement.bind_parameters(literals))
    else:
        query = parse_copy(statement.bind_parameters(literals)).query if statement.keyword == "copy" else statement
        await executor.parse_statement(query, literals)
        sql, is_strict = query.bind_parameters(literals), is_strict and query.keyword in (*QUERY_KEYWORDS, "explain")
    if is_strict:
        await executor.run_sql_work(partial(check_postgres_syntax, sql), len(sql))


class PendingStatements:
    """The statements that the current pipeline or transaction block has parsed or bound, and has not run.

    PostgreSQL analyzes a statement at Parse, and plans it at Bind. Here both wait for Execute, so that a query is
    planned once. They are analyzed only before a change to the catalog or the rows, or if too many are pending, and
    their first error prevents an irreversible statement.
    """

    def __init__(self, executor: Executor, settings: Settings) -> None:
        self._executor = executor
        self._settings = settings
        self._entries: list[tuple[Statement, list[int], list[str] | None]] = []
        self._error: PostgresError | None = None

    def add_statement(self, statement: Statement | None, oids: list[int], literals: list[str] | None = None) -> None:
        """`literals` is None at Parse, and the portal's list at Bind."""
        if statement is not None and self._error is None:
            self._entries.append((statement, oids, literals))

    def remove_statement(self, statement: Statement, literals: list[str]) -> None:
        """Remove the entries of one portal and of its Parse, whose errors its execution raises."""
        self._entries = [
            entry
            for entry in self._entries
            if entry[0] is not statement or (entry[2] is not None and entry[2] is not literals)
        ]

    def clear(self) -> None:
        self._entries, self._error = [], None

    def is_full(self) -> bool:
        return len(self._entries) >= MAX_PENDING_COUNT

    async def analyze_statements(self, kept_count: int = 0) -> None:
        """Analyze and remove all but the last `kept_count` entries, and keep the first error."""
        try:
            while len(self._entries) > kept_count:
                await self._analyze_statement(*self._entries[0])
                del self._entries[0]
        except (PostgresError, DraftmarkError) as error:
            self._entries, self._error = [], error if isinstance(error, PostgresError) else convert_error(error)

    def require_no_error(self, command: str) -> None:
        if self._error is not None:
            raise PostgresError(
                self._error.state,
                f"this {command} did not run, because its pipeline or transaction block has a prepared statement with "
                f"an error: {self._error.message}",
            )

    async def _analyze_statement(self, statement: Statement, oids: list[int], literals: list[str] | None) -> None:
        if literals is not None:
            statement, oids = Statement((statement.bind_parameters(literals),), ()), []
        await check_syntax(self._executor, statement, ["NULL"] * len(oids), is_strict=True)
        if commands.is_session_command(statement):
            command = commands.parse_command(statement.bind_parameters(["NULL"] * len(oids)))
            if isinstance(command, commands.ShowSetting) and command.name != "all":
                self._settings.get_value(command.name)
        elif statement.keyword != "copy":
            await self._executor.describe_statement(statement, oids)
