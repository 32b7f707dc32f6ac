"""SQLSTATE codes and the errors that carry them."""

from enum import StrEnum

from draftmark.errors import DraftmarkError, ErrorCode


class SqlState(StrEnum):
    SUCCESS = "00000"
    WARNING = "01000"
    PROTOCOL_VIOLATION = "08P01"
    FEATURE_NOT_SUPPORTED = "0A000"
    DATA_EXCEPTION = "22000"
    CHARACTER_NOT_IN_REPERTOIRE = "22021"
    INVALID_PARAMETER_VALUE = "22023"
    INVALID_TEXT_REPRESENTATION = "22P02"
    INVALID_BINARY_REPRESENTATION = "22P03"
    ACTIVE_TRANSACTION = "25001"
    READ_ONLY_TRANSACTION = "25006"
    NO_ACTIVE_TRANSACTION = "25P01"
    IN_FAILED_TRANSACTION = "25P02"
    INVALID_STATEMENT_NAME = "26000"
    INVALID_AUTHORIZATION = "28000"
    INVALID_PASSWORD = "28P01"
    INVALID_CURSOR_NAME = "34000"
    INSUFFICIENT_PRIVILEGE = "42501"
    SYNTAX_ERROR = "42601"
    UNDEFINED_COLUMN = "42703"
    UNDEFINED_OBJECT = "42704"
    UNDEFINED_TABLE = "42P01"
    UNDEFINED_PARAMETER = "42P02"
    DUPLICATE_CURSOR = "42P03"
    DUPLICATE_PREPARED_STATEMENT = "42P05"
    DUPLICATE_TABLE = "42P07"
    INSUFFICIENT_RESOURCES = "53000"
    TOO_MANY_CONNECTIONS = "53300"
    PROGRAM_LIMIT_EXCEEDED = "54000"
    NOT_IN_PREREQUISITE_STATE = "55000"
    CANNOT_CHANGE_PARAMETER = "55P02"
    QUERY_CANCELED = "57014"
    SYSTEM_ERROR = "58000"
    INTERNAL_ERROR = "XX000"
    DATA_CORRUPTED = "XX001"


_STATE_BY_CODE = {
    ErrorCode.INVALID_REQUEST: SqlState.INVALID_PARAMETER_VALUE,
    ErrorCode.SYNTAX_ERROR: SqlState.SYNTAX_ERROR,
    ErrorCode.UNSUPPORTED: SqlState.FEATURE_NOT_SUPPORTED,
    ErrorCode.INVALID_ROW: SqlState.DATA_EXCEPTION,
    ErrorCode.UNKNOWN_TABLE: SqlState.UNDEFINED_TABLE,
    ErrorCode.UNKNOWN_COLUMN: SqlState.UNDEFINED_COLUMN,
    ErrorCode.ALREADY_EXISTS: SqlState.DUPLICATE_TABLE,
    ErrorCode.NEEDS_EXACT: SqlState.FEATURE_NOT_SUPPORTED,
    ErrorCode.LIMIT_EXCEEDED: SqlState.PROGRAM_LIMIT_EXCEEDED,
    ErrorCode.UNAUTHENTICATED: SqlState.INVALID_PASSWORD,
    ErrorCode.FORBIDDEN: SqlState.INSUFFICIENT_PRIVILEGE,
    ErrorCode.OVERLOADED: SqlState.INSUFFICIENT_RESOURCES,
    ErrorCode.UNAVAILABLE: SqlState.SYSTEM_ERROR,
    ErrorCode.NOT_PRIMARY: SqlState.SYSTEM_ERROR,
    ErrorCode.TIMEOUT: SqlState.QUERY_CANCELED,
    ErrorCode.CORRUPT_DATA: SqlState.DATA_CORRUPTED,
}


class PostgresError(Exception):
    """Fails the current statement. During startup, or as a PROTOCOL_VIOLATION in framing, it ends the connection."""

    def __init__(self, state: SqlState, message: str) -> None:
        super().__init__(message)
        self.state = state
        self.message = message


def convert_error(error: DraftmarkError) -> PostgresError:
    return PostgresError(_STATE_BY_CODE.get(error.code, SqlState.INTERNAL_ERROR), error.message)
