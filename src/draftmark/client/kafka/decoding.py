"""Decodes the values of records into one row each, and finds the bad ones."""

import dataclasses
import logging
import re
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.client.kafka.fields import FieldSelector
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.blocks import NumberedRows
from draftmark.ingest.decoding.body import translate_read_errors
from draftmark.ingest.decoding.limits import make_input_error, quote_value
from draftmark.ingest.decoding.ndjson import read_ndjson
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.sequence import convert_blocks

_RECORD_ERROR_CODES = (ErrorCode.INVALID_ROW, ErrorCode.UNKNOWN_COLUMN, ErrorCode.LIMIT_EXCEEDED)
_LINE_BREAKS_TO_TABS = bytes.maketrans(b"\r\n", b"\t\t")  # Both are valid between tokens, and invalid in a string.
_SPLIT_COUNT = 16
_MAX_WARNING_COUNT = 100

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RecordDecoder:
    notation: Notation
    convert_to_json: Callable[[bytes], bytes] | None = None
    field_paths: Mapping[str, tuple[str, ...]] = dataclasses.field(default_factory=dict)  # By column.
    ignores_unknown_fields: bool = False
    _reported_paths: set[str] = dataclasses.field(default_factory=set, init=False)
    _checked_column_names: set[str] = dataclasses.field(default_factory=set, init=False)  # Of `field_paths`.
    found_names: set[str] = dataclasses.field(default_factory=set, init=False)  # Of `notation.excluded_names`.
    _reported_names: set[str] = dataclasses.field(default_factory=set, init=False)
    _similar_kept_names: dict[str, str] = dataclasses.field(default_factory=dict, init=False)
    recorded_names: set[str] = dataclasses.field(default_factory=set, init=False)  # Those that the table has recorded.

    def list_ambiguous_names(self) -> set[str]:
        """Return the excluded names that `check_exclusions` would refuse."""
        return self._similar_kept_names.keys() - self.found_names

    def check_exclusions(self) -> None:
        """Report each excluded name that no value had so far. Refuse one that may mean a field that would be stored."""
        for name in self.notation.excluded_names - self.found_names:
            if field_name := self._similar_kept_names.get(name):
                message = f'--exclude-column: no record has a field "{name}"; to exclude "{field_name}", spell it so'
                raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
            if name not in self._reported_names:
                self._reported_names.add(name)
                logger.warning('--exclude-column: no record so far has a field "%s"', name)

    def create_selector(self, schema: TableSchema, notation: Notation) -> FieldSelector | None:
        """Raise INVALID_REQUEST if `schema` lacks a column of `field_paths`."""
        if not self.field_paths and not self.ignores_unknown_fields:
            return None
        return FieldSelector(schema, self.field_paths, self.ignores_unknown_fields, notation)

    def decode_values(
        self, schema: TableSchema, values: list[bytes], skipped_counts: Counter[str] | None = None
    ) -> tuple[list[pa.Table], dict[int, str]]:
        """Return the canonical rows of the valid values, and the cause for each other value by ascending index.

        The skipped fields of the valid values are added to `skipped_counts`, by path.
        """
        skipped_counts = Counter() if skipped_counts is None else skipped_counts
        try:
            return self._decode_all(schema, values, skipped_counts) if values else [], {}
        except DraftmarkError as error:
            if error.code not in _RECORD_ERROR_CODES:
                raise
            if len(values) == 1:
                return [], {0: re.sub(r"^row 1\b", "the value", error.message)}
        tables, causes, step = [], {}, -(-len(values) // _SPLIT_COUNT)
        for start in range(0, len(values), step):
            part_tables, part_causes = self.decode_values(schema, values[start : start + step], skipped_counts)
            tables += part_tables
            causes.update({start + index: cause for index, cause in part_causes.items()})
        return tables, causes

    def _decode_all(self, schema: TableSchema, values: list[bytes], skipped_counts: Counter[str]) -> list[pa.Table]:
        if self.convert_to_json:
            values = list(map(self.convert_to_json, values))
        body = b"\n".join([*values, b""])
        if body.count(b"\n") != len(values) or b"\r" in body:
            body = b"".join(value.translate(_LINE_BREAKS_TO_TABS) + b"\n" for value in values)
        tables: list[pa.Table] = []
        notation = dataclasses.replace(self.notation)
        selector: FieldSelector | None = None

        def read_blocks() -> Iterator[NumberedRows]:
            nonlocal selector  # `convert_blocks` may read the input again.
            selector = self.create_selector(schema, notation)
            return read_ndjson(lambda: pa.BufferReader(body), schema, notation, selector)

        if values[0].lstrip().startswith(b"{"):
            with translate_read_errors("JSON"):
                tables = convert_blocks(schema, read_blocks, notation, list)
            self.found_names.update(notation.found_excluded_names)
            self._similar_kept_names.update(notation.similar_kept_names)
        if sum(map(len, tables)) != len(values):
            raise make_input_error("the value is not one JSON object")
        if selector:
            skipped_counts.update(selector.skipped_counts)
            self._report_fields(selector)
        return tables

    def _report_fields(self, selector: FieldSelector) -> None:
        for path in selector.skipped_counts.keys() - self._reported_paths:
            if len(self._reported_paths) < _MAX_WARNING_COUNT:
                self._reported_paths.add(path)
                logger.warning("skipping the field %s, which is not a column", quote_value(path))
        for name in set(selector.column_names) - selector.found_column_names - self._checked_column_names:
            logger.warning('--field: no record so far has the path of column "%s"', name)
        self._checked_column_names.update(selector.column_names)
