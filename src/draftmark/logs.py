"""Structured logs: one JSON object per line."""

import logging
from datetime import UTC, datetime
from logging.handlers import RotatingFileHandler
from pathlib import Path

import msgspec

_MAX_LOG_FILE_BYTES = 16 << 20


class JsonFormatter(logging.Formatter):
    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "process": self._process_name,
            "logger": record.name,
            "message": record.getMessage().encode(errors="backslashreplace").decode(),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields).decode()


def configure_logging(process_name: str, log_file: Path | None) -> None:
    """Log to `log_file`, keeping two rotated files, or to standard error."""
    handler = RotatingFileHandler(log_file, "a", _MAX_LOG_FILE_BYTES, 2) if log_file else logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process_name))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("draftmark").setLevel(logging.INFO)
    logging.captureWarnings(True)
