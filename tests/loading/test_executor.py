"""Which thread decodes a body."""

import asyncio
import gzip
import threading
from contextlib import closing

import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding import BodyDecoder, body, decode_rows, executor
from tests.loading.samples import ARROW, CLEAN_CSV, EXPECTED_ROWS, HEADER, SCHEMA, encode_arrow

ROW = CLEAN_CSV.splitlines(keepends=True)[1]


@pytest.mark.parametrize(
    ("content", "content_type", "content_encoding", "expected_thread"),
    [
        (CLEAN_CSV.encode(), "text/csv", None, "MainThread"),
        (encode_arrow(pa.Table.from_pylist(EXPECTED_ROWS)), ARROW, None, "MainThread"),
        (encode_arrow(pa.Table.from_pylist(EXPECTED_ROWS * 30_000), "zstd"), ARROW, None, "decode-small"),
        (CLEAN_CSV.replace("2027-01-13T", "13.01.2027 ").encode(), "text/csv", None, "decode-small"),
        (gzip.compress((HEADER + ROW * 10_000).encode()), "text/csv", "gzip", "decode-small"),
        ((HEADER + ROW * 20_000).encode(), "text/csv", None, "decode"),
        (gzip.compress((HEADER + ROW * 200_000).encode()), "text/csv", "gzip", "decode-exclusive"),
    ],
    ids=["CSV", "Arrow", "compressed Arrow", "slow dates", "gzip", "large CSV", "expanding gzip"],
)
def test_thread_follows_the_decoded_size(monkeypatch, content, content_type, content_encoding, expected_thread):
    thread_names = []

    def record_thread(*arguments):
        thread_names.append(threading.current_thread().name)
        return decode_rows(*arguments)

    monkeypatch.setattr(executor, "decode_rows", record_thread)
    monkeypatch.setattr(executor, "MIN_CONCURRENT_DECODED_BYTES", 4 << 20)
    with closing(BodyDecoder()) as decoder:
        rows = asyncio.run(
            decoder.decode_body(SCHEMA, [content[:9], content[9:]], content_type, content_encoding, set())
        )
    assert thread_names[-1].split("_")[0] == expected_thread
    assert rows.equals(decode_rows(SCHEMA, content, content_type, content_encoding))


def test_allocation_failure_is_retryable(monkeypatch):
    def fail_allocation(*_):
        raise pa.ArrowMemoryError("malloc failed")

    monkeypatch.setattr(body, "read_delimited", fail_allocation)
    with pytest.raises(DraftmarkError) as error:
        decode_rows(SCHEMA, CLEAN_CSV.encode(), "text/csv")
    assert error.value.code is ErrorCode.OVERLOADED
