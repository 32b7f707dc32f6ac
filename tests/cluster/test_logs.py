import logging
from logging.handlers import BufferingHandler

from draftmark.process.logs import MAX_QUEUED_LINE_COUNT, BackgroundHandler


def test_blocked_log_does_not_block_the_caller_and_counts_dropped_lines():
    line_count = MAX_QUEUED_LINE_COUNT + 50
    target = BufferingHandler(2 * line_count)
    handler = BackgroundHandler(target)
    with target.lock:
        for index in range(line_count):
            handler.handle(logging.makeLogRecord({"msg": "%d%%", "args": (index,)}))
    handler.flush()
    handler.handle(logging.makeLogRecord({"msg": "last"}))
    handler.flush()
    lines = [record.getMessage() for record in target.buffer]
    dropped_count = sum(int(line.split()[1]) for line in lines if line.startswith("dropped"))
    assert (lines[0], lines[-1]) == ("0%", "last") and dropped_count > 0
    assert sum(line.endswith("%") for line in lines) + dropped_count == line_count
