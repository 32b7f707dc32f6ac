"""Transaction blocks and savepoints. Only settings and INSERT are transactional."""

from draftmark.gateway.api import PreparedInsert
from draftmark.gateway.insertion import MAX_INSERT_BYTES
from draftmark.protocols.postgres.backend import encode_report
from draftmark.protocols.postgres.commands import ControlSavepoint
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.settings import READ_ONLY_SETTING, Settings, SettingsSnapshot
from draftmark.protocols.postgres.statements import Statement

MAX_SAVEPOINT_COUNT = 100  # Older ones are dropped: drivers that set one for each statement may never release them.


class Transaction:
    """The current transaction of a session. Outside a block, one lasts until the next ReadyForQuery."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self.commit()

    def commit(self) -> None:
        self.is_in_block = self.is_failed = self.has_ddl = False
        self._settings.end_transaction()
        self._initial_snapshot = self._settings.take_snapshot()
        self._savepoints: list[tuple[str, SettingsSnapshot, int]] = []  # The last is the length of `inserts`.
        self.inserts: list[PreparedInsert] = []  # The session stores their rows just before it calls `commit`.
        self._insert_bytes = 0
        self._has_dropped_savepoint = False

    def add_insert(self, insert: PreparedInsert) -> None:
        if self.inserts and self._insert_bytes + insert.size_bytes > MAX_INSERT_BYTES:
            message = f"the inserted rows of one transaction exceed {MAX_INSERT_BYTES >> 20} MiB; COMMIT more often"
            raise PostgresError(SqlState.PROGRAM_LIMIT_EXCEEDED, message)
        self.inserts.append(insert)
        self._insert_bytes += insert.size_bytes

    def check_reads(self, table_ids: set[str]) -> None:
        for insert in self.inserts if table_ids else ():
            if insert.schema.table_id in table_ids:
                message = f'this transaction\'s rows of table "{insert.schema.name}" are stored only at its end'
                raise PostgresError(SqlState.ACTIVE_TRANSACTION, f"{message}, so this statement must follow its COMMIT")

    def record_error(self) -> None:
        self.is_failed = self.is_in_block
        if not self.is_in_block:
            self.roll_back()

    def check_statement(self, statement: Statement | None) -> None:
        """After an error in a block, refuse every statement but those that end it or return to a savepoint."""
        if self.is_failed and statement and statement.keyword not in ("commit", "end", "rollback", "abort"):
            message = "current transaction is aborted, commands ignored until end of transaction block"
            raise PostgresError(SqlState.IN_FAILED_TRANSACTION, message)

    def check_change(self, command: str, is_irreversible: bool, is_last: bool) -> None:
        """Refuse a change that PostgreSQL would refuse or might roll back, or that could outlast earlier inserts.

        `is_last` means that a commit follows it.
        """
        if self._settings.values[READ_ONLY_SETTING] == "on":
            raise PostgresError(SqlState.READ_ONLY_TRANSACTION, f"cannot execute {command} in a read-only transaction")
        if is_irreversible and not is_last:
            raise PostgresError(
                SqlState.ACTIVE_TRANSACTION,
                f"this {command} cannot be rolled back, so it cannot run inside a transaction block, or before another "
                "statement of the same message or pipeline; send it alone, with autocommit",
            )
        if is_irreversible and self.inserts:
            raise PostgresError(
                SqlState.ACTIVE_TRANSACTION,
                f"this {command} cannot be rolled back, and the rows of this transaction's INSERT are stored only at "
                f"its end; send the {command} after the COMMIT",
            )

    def roll_back(self, snapshot: SettingsSnapshot | None = None, insert_count: int = 0) -> list[bytes]:
        """Restore the settings of `snapshot` or of the transaction's start. Return the notices for the client."""
        self._settings.restore_snapshot(snapshot or self._initial_snapshot)
        self.is_failed = False
        self._insert_bytes -= sum(insert.size_bytes for insert in self.inserts[insert_count:])
        del self.inserts[insert_count:]
        message = "ROLLBACK does not undo CREATE, ALTER, DROP VIEW, GRANT or REVOKE"
        return [encode_report("WARNING", SqlState.WARNING, message)] if self.has_ddl else []

    def control_savepoint(self, command: ControlSavepoint) -> list[bytes]:
        """Return the notices for the client."""
        if not self.is_in_block:
            raise PostgresError(SqlState.NO_ACTIVE_TRANSACTION, "savepoints can only be used in transaction blocks")
        if command.tag == "SAVEPOINT":
            self._savepoints.append((command.name, self._settings.take_snapshot(), len(self.inserts)))
            self._has_dropped_savepoint |= len(self._savepoints) > MAX_SAVEPOINT_COUNT
            del self._savepoints[:-MAX_SAVEPOINT_COUNT]
            self._settings.has_savepoint = True
            return []
        indices = [index for index, (name, *_) in enumerate(self._savepoints) if name == command.name]
        if not indices:
            message = f'savepoint "{command.name}" does not exist among the last {MAX_SAVEPOINT_COUNT}'
            raise PostgresError(SqlState.UNDEFINED_OBJECT, message)
        if command.tag == "RELEASE":
            del self._savepoints[indices[-1] :]
            self._settings.has_savepoint = bool(self._savepoints) or self._has_dropped_savepoint
            return []
        del self._savepoints[indices[-1] + 1 :]
        return self.roll_back(*self._savepoints[-1][1:])
