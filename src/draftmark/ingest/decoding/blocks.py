"""What the readers of all formats yield: blocks of unconverted columns."""

from collections.abc import Callable, Sequence
from enum import Enum

import numpy as np
import pyarrow as pa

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
    return TextKind(field.metadata[_KIND_KEY]) if _KIND_KEY in (field.metadata or {}) else None
