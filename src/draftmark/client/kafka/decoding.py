"""Decodes the values of records into one row each, and finds the bad ones."""

import dataclasses
import re
from collections.abc import Callable
from dataclasses import dataclass

import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.body import translate_read_errors
from draftmark.ingest.decoding.limits import make_input_error
from draftmark.ingest.decoding.ndjson import read_ndjson
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.sequence import convert_blocks
from draftmark.schema import TableSchema

_RECORD_ERROR_CODES = (ErrorCode.INVALID_ROW, ErrorCode.UNKNOWN_COLUMN, ErrorCode.LIMIT_EXCEEDED)
_LINE_BREAKS_TO_TABS = bytes.maketrans(b"\r\n", b"\t\t")  # Both are valid between tokens, and invalid in a string.
_SPLIT_COUNT = 16


@dataclass(frozen=True)
class RecordDecoder:
    notation: Notation
    convert_to_json: Callable[[bytes], bytes] | None = None

    def decode_values(self, schema: TableSchema, values: list[bytes]) -> tuple[list[pa.Table], dict[int, str]]:
        """Return the canonical rows of the valid values, and the cause for each other value by ascending index."""
        try:
            return self._decode_all(schema, values) if values else [], {}
        except DraftmarkError as error:
            if error.code not in _RECORD_ERROR_CODES:
                raise
            if len(values) == 1:
                return [], {0: re.sub(r"^row 1\b", "the value", error.message)}
        tables, causes, step = [], {}, -(-len(values) // _SPLIT_COUNT)
        for start in range(0, len(values), step):
            part_tables, part_causes = self.decode_values(schema, values[start : start + step])
            tables += part_tables
            causes.update({start + index: cause for index, cause in part_causes.items()})
        return tables, causes

    def _decode_all(self, schema: TableSchema, values: list[bytes]) -> list[pa.Table]:
        if self.convert_to_json:
            values = list(map(self.convert_to_json, values))
        body = b"\n".join([*values, b""])
        if body.count(b"\n") != len(values) or b"\r" in body:
            body = b"".join(value.translate(_LINE_BREAKS_TO_TABS) + b"\n" for value in values)
        tables: list[pa.Table] = []
        if values[0].lstrip().startswith(b"{"):
            notation = dataclasses.replace(self.notation)
            with translate_read_errors("JSON"):
                tables = convert_blocks(
                    schema, lambda: read_ndjson(lambda: pa.BufferReader(body), schema, notation), notation, list
                )
        if sum(map(len, tables)) != len(values):
            raise make_input_error("the value is not one JSON object")
        return tables
