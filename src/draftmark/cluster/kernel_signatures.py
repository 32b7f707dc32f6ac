"""The recorded argument types of the kernels, which let a cold cache be filled in parallel.

They are hints: a missing or outdated signature only makes the warm-up compile that kernel itself. After a change to
a kernel's arguments, `scripts/record-signatures` rewrites the file.
"""

import pkgutil
import sys
from pathlib import Path
from typing import Any

import msgspec
import numba
import numpy as np
from numba import types
from numba.core.dispatcher import Dispatcher

SIGNATURES_FILE = Path(__file__).with_suffix(".json")


class Signature(msgspec.Struct, array_like=True):
    kernel_name: str  # As MODULE:NAME.
    type_indices: list[int]


class SignatureTable(msgspec.Struct):
    """An entry of `type_entries` is a kind and its parameters. It refers to other types by their indices."""

    type_entries: list[list[Any]] = []
    signatures: list[Signature] = []

    def add_signature(self, kernel_name: str, argument_types: tuple[Any, ...]) -> None:
        self.signatures.append(Signature(kernel_name, list(map(self._encode_type, argument_types))))

    def decode_arguments(self, signature: Signature) -> tuple[Any, ...]:
        return tuple(map(self._decode_type, signature.type_indices))

    def _encode_type(self, value: Any) -> int:
        entry: list[Any]
        if isinstance(value, types.Array):
            entry = ["array", self._encode_type(value.dtype), value.ndim, value.layout, value.mutable, value.aligned]
        elif isinstance(value, types.Record):
            entry = ["record", value.dtype.descr, value.aligned]
        elif isinstance(value, types.NamedTuple | types.NamedUniTuple):
            class_name = f"{value.instance_class.__module__}:{value.instance_class.__name__}"
            entry = ["named_tuple", class_name, dict(zip(value.fields, map(self._encode_type, value), strict=True))]
        elif isinstance(value, types.Tuple | types.UniTuple):
            entry = ["tuple", list(map(self._encode_type, value))]
        elif isinstance(value, types.Literal):
            entry = ["literal", value.literal_value]
        else:
            entry = ["scalar", "boolean" if value == types.boolean else value.name]
        if entry not in self.type_entries:
            self.type_entries.append(entry)
        return self.type_entries.index(entry)

    def _decode_type(self, index: int) -> Any:
        match self.type_entries[index]:
            case ["array", item, dimension_count, layout, is_mutable, is_aligned]:
                return types.Array(self._decode_type(item), dimension_count, layout, not is_mutable, aligned=is_aligned)
            case ["record", fields, is_aligned]:
                return numba.from_dtype(_decode_dtype(fields, is_aligned))
            case ["named_tuple", class_name, fields] if pkgutil.resolve_name(class_name)._fields == tuple(fields):
                field_types = list(map(self._decode_type, fields.values()))
                return types.BaseTuple.from_types(field_types, pkgutil.resolve_name(class_name))
            case ["tuple", items]:
                return types.BaseTuple.from_types(list(map(self._decode_type, items)))
            case ["literal", value]:
                return types.literal(value)
            case ["scalar", name] if name == str(bytes_type := numba.typeof(b"")):
                return bytes_type
            case ["scalar", name] if hasattr(types, name):
                return getattr(types, name)
        raise ValueError(f"the recorded type {self.type_entries[index]} is unknown or outdated")


def _decode_dtype(description: str | list[Any], is_aligned: bool) -> np.dtype:
    """Invert `dtype.descr` after JSON turned its tuples into lists. Fields without a name are padding."""
    if isinstance(description, str):
        return np.dtype(description)
    fields = [(name, _decode_dtype(item, is_aligned), *map(tuple, shape)) for name, item, *shape in description if name]
    return np.dtype(fields, align=is_aligned)


def read_signatures() -> SignatureTable:
    return msgspec.json.decode(SIGNATURES_FILE.read_bytes(), type=SignatureTable)


def _list_cached_signatures(kernel: Any) -> list[tuple[tuple[Any, ...], int]]:
    """Return the argument types and the file size of each cached compilation of `kernel`."""
    directory = kernel.stats.cache_path
    index = kernel._cache._cache_file._load_index() if directory else {}
    return [(tuple(key[0]), Path(directory, name).stat().st_size) for key, name in index.items()]


def record_signatures() -> None:
    """Write the cached signatures of the imported kernels, the largest machine code and so the slowest first."""
    entries = [
        (-size_bytes, f"{module_name}:{name}", argument_types)
        for module_name, module in list(sys.modules.items())
        if module_name.startswith("draftmark.")
        for name, kernel in vars(module).items()
        if isinstance(kernel, Dispatcher) and kernel.py_func.__module__ == module_name
        for argument_types, size_bytes in _list_cached_signatures(kernel)
    ]
    table = SignatureTable()
    for _, kernel_name, argument_types in sorted(entries, key=lambda entry: entry[:2]):
        table.add_signature(kernel_name, argument_types)
    sections = [
        b'"%s": [\n%s\n]' % (name.encode(), b",\n".join(map(msgspec.json.encode, items)))
        for name, items in msgspec.structs.asdict(table).items()
    ]
    SIGNATURES_FILE.write_bytes(b"{%s}\n" % b", ".join(sections))
