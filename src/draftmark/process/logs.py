"""Structured logs: one JSON object per line."""

import logging
import queue
import threading
from datetime import UTC, datetime
from logging.handlers import RotatingFileHandler
from pathlib import Path

import msgspec

_MAX_LOG_FILE_BYTES = 16 << 20
MAX_QUEUED_LINE_COUNT = 10_000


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


class BackgroundHandler(logging.Handler):
    """Passes formatted lines to `target` in a thread, so that a slow disk or a full pipe cannot block the caller."""

    def __init__(self, target: logging.Handler) -> None:
        super().__init__()
        self._lines: queue.Queue[str] = queue.Queue(MAX_QUEUED_LINE_COUNT)
        self._dropped_count = 0
        threading.Thread(target=self._write_lines, args=(target,), name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        try:
            if self._dropped_count:
                message = f"dropped {self._dropped_count} log lines, because the log is too slow"
                notice = logging.LogRecord(__name__, logging.WARNING, "", 0, message, None, None)
                self._lines.put_nowait(self.format(notice))
                self._dropped_count = 0
            self._lines.put_nowait(self.format(record))
        except queue.Full:
            self._dropped_count += 1
        except Exception:
            self.handleError(record)

    def flush(self) -> None:
        self._lines.join()

    def _write_lines(self, target: logging.Handler) -> None:
        while True:
            target.handle(logging.makeLogRecord({"msg": self._lines.get()}))
            self._lines.task_done()


def configure_logging(process_name: str, log_file: Path | None, may_fork: bool = False) -> None:
    """Log to `log_file`, keeping two rotated files, or to standard error."""
    target = RotatingFileHandler(log_file, "a", _MAX_LOG_FILE_BYTES, 2) if log_file else logging.StreamHandler()
    handler = target if may_fork else BackgroundHandler(target)
    handler.setFormatter(JsonFormatter(process_name))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("draftmark").setLevel(logging.INFO)
    logging.captureWarnings(True)
