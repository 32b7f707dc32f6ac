"""What pyarrow does not expose safely of a Parquet file: column encodings, and the sizes that its pages declare.

Footers and page headers are in Thrift's compact protocol. The field ids are those of parquet.thrift.
"""

import base64
import binascii
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import pyarrow as pa

from draftmark.ingest.decoding.arrow_messages import charge_metadata
from draftmark.ingest.decoding.limits import SchemaCharge, make_input_error

_TRUE, _FALSE, _BYTE, _I16, _I32, _I64, _DOUBLE, _BINARY, _LIST, _SET, _MAP, _STRUCT = range(1, 13)
_INTEGER_BITS = {_I16: 16, _I32: 32, _I64: 64}
_MAX_DEPTH = 16
_FILE_BOUNDARY = b"PAR1PAR1"
_SEARCH_BYTES = 1 << 20
_VALUE_CHARGE_BYTES = 64  # Counts against the size limit, which then also bounds the time spent here.

# A field is identified by its id and type, because Thrift skips a field of an unexpected type.
_ROW_GROUPS, _COLUMNS, _COLUMN_METADATA = (4, _LIST), (1, _LIST), (3, _STRUCT)
_CHUNK_VALUE_COUNT, _DATA_PAGE_OFFSET, _DICTIONARY_PAGE_OFFSET = (5, _I64), (9, _I64), (11, _I64)
_CHUNK_SIZE = (7, _I64)
_SCHEMA, _ELEMENT_NAME, _CHILD_COUNT = (2, _LIST), (4, _BINARY), (5, _I32)
_KEY_VALUES, _KEY, _VALUE = (5, _LIST), (1, _BINARY), (2, _BINARY)
_PAGE_TYPE, _UNCOMPRESSED_SIZE, _COMPRESSED_SIZE, _PAGE_VALUE_COUNT = (1, _I32), (2, _I32), (3, _I32), (1, _I32)
_ENCODINGS, _DELTA_TEXT_ENCODINGS = (2, _LIST), {6, 7}  # DELTA_LENGTH_BYTE_ARRAY and DELTA_BYTE_ARRAY.
_DATA_HEADERS = {0: (5, _STRUCT), 3: (8, _STRUCT)}  # By page type: DATA_PAGE and DATA_PAGE_V2.

# pyarrow reads the footer's lists with these item types, whatever they declare. Paths are field ids; 0 is a list item.
_CHUNK_PATH = (4, 0, 1, 0)
_LIST_ITEM_TYPES = {
    **dict.fromkeys(
        [(2,), (4,), (5,), (7,), (4, 0, 1), (4, 0, 4), (*_CHUNK_PATH, 3, 8), (*_CHUNK_PATH, 3, 13)], (_STRUCT,)
    ),
    **dict.fromkeys([(*_CHUNK_PATH, 3, 3), (*_CHUNK_PATH, 8, 2, 1)], (_BINARY,)),
    **dict.fromkeys([(*_CHUNK_PATH, 3, *ids) for ids in ((2,), (16, 2), (16, 3), (17, 2))], (_I16, _I32, _I64)),
}

_Struct = dict[tuple[int, int], Any]


class ParquetLayout:
    """The column chunks of a file. `check_size` receives a running total, and may raise."""

    def __init__(self, source: pa.NativeFile, check_size: Callable[[int], None]) -> None:
        footer_end = source.size() - 8
        if footer_end < 0 or source.read_at(4, footer_end + 4) != b"PAR1":
            raise make_input_error("the input is not valid Parquet: it is truncated, encrypted or of another format")
        footer_bytes = int.from_bytes(source.read_at(4, footer_end), "little")
        self._footer_start = footer_end - footer_bytes
        with _refuse_damage():
            if self._footer_start < 0:
                raise _ThriftError
            self._reader = _ThriftReader(source.read_at(footer_bytes, self._footer_start), check_size)
            self._footer = self._reader.read_struct()
            self._chunks = [
                (column_index, chunk[_COLUMN_METADATA])
                for row_group in self._footer[_ROW_GROUPS]
                for column_index, chunk in enumerate(row_group[_COLUMNS])
            ]
            self.delta_text_indices = {
                column_index for column_index, chunk in self._chunks if _DELTA_TEXT_ENCODINGS & set(chunk[_ENCODINGS])
            }

    def charge_schema(self, charge: SchemaCharge) -> None:
        """Call this before pyarrow reads the footer. It copies the names of a column's ancestors into its path."""
        with _refuse_damage():
            elements = self._footer[_SCHEMA]
            charge.check_field_count(len(elements) - 1)
            group_name_bytes = sum(len(each[_ELEMENT_NAME]) for each in elements if each.get(_CHILD_COUNT))
            for element in elements:
                charge.add_item(group_name_bytes + len(element[_ELEMENT_NAME]))
            for pair in self._footer.get(_KEY_VALUES, ()):
                if pair[_KEY] == b"ARROW:schema":  # Some writers omit the padding.
                    charge_metadata(memoryview(base64.b64decode(bytes(pair.get(_VALUE, b"")) + b"==")), charge)

    def refuse_concatenation(self, source: pa.NativeFile) -> None:
        """The last footer of concatenated files describes one file's rows, at the offsets of the first file."""
        with _refuse_damage():
            ends = [_get_chunk_start(chunk) + chunk[_CHUNK_SIZE] for _, chunk in self._chunks]
        for offset in range(max([0, *ends]), self._footer_start, _SEARCH_BYTES):
            if _FILE_BOUNDARY in source.read_at(
                min(_SEARCH_BYTES + len(_FILE_BOUNDARY), self._footer_start - offset), offset
            ):
                raise make_input_error("the input is several concatenated Parquet files; pass each one separately")

    def check_pages(self, body: pa.Buffer) -> dict[int, int]:
        """Pass the pages' uncompressed sizes to `check_size`, and return the largest of each column."""
        self._reader.data = memoryview(body).cast("B")
        max_sizes: dict[int, int] = {}
        with _refuse_damage():
            for column_index, chunk in self._chunks:
                max_sizes[column_index] = max([max_sizes.get(column_index, 0), *self._read_page_sizes(chunk)])
        return max_sizes

    def _read_page_sizes(self, chunk: _Struct) -> Iterator[int]:
        reader = self._reader
        reader.position = _get_chunk_start(chunk)
        remaining_value_count = chunk[_CHUNK_VALUE_COUNT]
        while remaining_value_count > 0:
            header = reader.read_struct()
            data_header = _DATA_HEADERS.get(header[_PAGE_TYPE])
            value_count = header[data_header][_PAGE_VALUE_COUNT] if data_header else 0
            sizes = header[_UNCOMPRESSED_SIZE], header[_COMPRESSED_SIZE]
            if min(value_count, *sizes) < 0:
                raise _ThriftError
            reader.add_size(max(sizes))
            reader.position += header[_COMPRESSED_SIZE]
            remaining_value_count -= value_count
            yield max(sizes)


def _get_chunk_start(chunk: _Struct) -> int:
    data_offset, dictionary_offset = chunk[_DATA_PAGE_OFFSET], chunk.get(_DICTIONARY_PAGE_OFFSET, 0)
    return dictionary_offset if 0 < dictionary_offset < data_offset else data_offset


@contextmanager
def _refuse_damage() -> Iterator[None]:
    try:
        yield
    except (LookupError, binascii.Error, _ThriftError):
        raise make_input_error("the input is not valid Parquet: its footer or a page header is damaged") from None


class _ThriftError(Exception):
    pass


class _ThriftReader:
    """Reads integers, binary values, lists and structs, and skips others. Raises IndexError at the end of `data`."""

    def __init__(self, data: bytes, check_size: Callable[[int], None]) -> None:
        self.data = memoryview(data).cast("B")
        self.position = 0
        self._check_size = check_size
        self._size_bytes = 0

    def add_size(self, size_bytes: int) -> None:
        self._size_bytes += size_bytes
        self._check_size(self._size_bytes)

    def read_struct(self, path: tuple[int, ...] = ()) -> _Struct:
        if self.position < 0:
            raise _ThriftError
        fields: _Struct = {}
        field_id = 0
        while header := self.data[self.position]:
            self.position += 1
            value_type = header & 15
            field_id = field_id + (header >> 4) if header >> 4 else self._read_value(_I16, path)
            if not 0 < field_id < 2**15 or (field_id, value_type) in fields:
                raise _ThriftError
            # A boolean field has its value in its type.
            fields[field_id, value_type] = (
                None if value_type in (_TRUE, _FALSE) else self._read_value(value_type, (*path, field_id))
            )
        self.position += 1
        self.add_size(_VALUE_CHARGE_BYTES * len(fields))
        return fields

    def _read_varint(self) -> int:
        value = 0
        for shift in range(0, 70, 7):
            byte = self.data[self.position]
            self.position += 1
            value |= (byte & 127) << shift
            if byte < 128:
                return value
        raise _ThriftError

    def _read_value(self, value_type: int, path: tuple[int, ...]) -> Any:
        if value_type in _INTEGER_BITS:
            zigzag = self._read_varint()
            if zigzag >> _INTEGER_BITS[value_type]:
                raise _ThriftError
            return (zigzag >> 1) ^ -(zigzag & 1)
        if value_type in (_TRUE, _FALSE, _BYTE, _DOUBLE, _BINARY):
            size_bytes = self._read_varint() if value_type == _BINARY else 8 if value_type == _DOUBLE else 1
            self.position += size_bytes
            return self.data[self.position - size_bytes : self.position] if value_type == _BINARY else None
        if len(path) >= _MAX_DEPTH or value_type not in (_STRUCT, _LIST, _SET):
            raise _ThriftError
        if value_type == _STRUCT:
            return self.read_struct(path)
        header = self.data[self.position]
        self.position += 1
        item_count = self._read_varint() if header >> 4 == 15 else header >> 4
        self.add_size(_VALUE_CHARGE_BYTES * item_count)
        item_type = header & 15
        if item_count and item_type not in _LIST_ITEM_TYPES.get(path, (item_type,)):
            raise _ThriftError
        return [self._read_value(item_type, (*path, 0)) for _ in range(item_count)]
