"""What the readers of all formats yield: blocks of unconverted columns."""

import dataclasses
from collections.abc import Callable, Sequence
from enum import Enum

import numpy as np
import pyarrow as pa

from draftmark.ingest.decoding.notation import Notation

StreamOpener = Callable[[], pa.NativeFile]
NumberedRows = tuple[pa.Table, Sequence[int] | np.ndarray]

_KIND_KEY = b"draftmark.text_kind"


class TextKind(Enum):
    """What the strings of a column were in a format that has no column types. It is in the field's metadata."""

    UNTYPED = b"untyped"
    DIRECTORY_NAME = b"directory name"
    JSON_LITERAL = b"json literal"  # Numbers and booleans.
    JSON_STRING = b"json string"


def create_text_field(name: str, kind: TextKind) -> pa.Field:
    return pa.field(name, pa.string(), metadata={_KIND_KEY: kind.value})


def get_text_kind(field: pa.Field) -> TextKind | None:
    """Return None if the input declares the field's type."""
    value = (field.metadata or {}).get(_KIND_KEY)
    return next((kind for kind in TextKind if kind.value == value), None)


def choose_notation(kind: TextKind | None, notation: Notation, texts: pa.Array) -> Notation:
    """JSON numbers and directory names do not decide the input's decimal mark, and their points never group digits."""
    if kind not in (TextKind.JSON_LITERAL, TextKind.DIRECTORY_NAME):
        return notation
    if kind is TextKind.JSON_LITERAL:
        return dataclasses.replace(notation, decimal="point", delimiter=None)
    decimal = notation.decimal
    if decimal == "comma" and "," not in (texts[0].as_py() or ""):  # Every row has the same directory name.
        decimal = None
    return dataclasses.replace(notation, decimal=decimal, delimiter=None, is_uniform=False)
