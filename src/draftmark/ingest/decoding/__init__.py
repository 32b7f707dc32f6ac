"""Arrow, Parquet, CSV and NDJSON input, decoded into canonical rows and validated whole."""

from draftmark.ingest.decoding.body import decode_rows
from draftmark.ingest.decoding.executor import BodyDecoder
from draftmark.ingest.decoding.limits import MAX_BODY_BYTES

__all__ = ["MAX_BODY_BYTES", "BodyDecoder", "decode_rows"]
