"""Selects the fields of a record that `--field` maps to columns, and skips those that are not columns."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import chain, product
from typing import Any

import msgspec
import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.limits import make_input_error, quote_value
from draftmark.ingest.decoding.names import (
    find_excluded_names,
    match_columns,
    normalize_name,
    spell_name,
    split_prefix,
)
from draftmark.ingest.decoding.ndjson import Members, parse_uniform_block
from draftmark.ingest.decoding.notation import Notation

_STEP_PATTERN = r"(?:[^.\\]|\\[.\\])+"
_MAX_CACHED_LAYOUT_COUNT = 1024
_KEY_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])


def parse_field_options(options: Iterable[str]) -> dict[str, tuple[str, ...]]:
    """Return the path of each COLUMN=PATH option by column."""
    paths: dict[str, tuple[str, ...]] = {}
    for option in options:
        column, _, path = option.partition("=")
        if not column or not re.fullmatch(rf"{_STEP_PATTERN}(\.{_STEP_PATTERN})*", path):
            message = f"--field {option}: expected COLUMN=PATH, with dots between the names in PATH"
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
        if column in paths:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f'--field: column "{column}" has two paths')
        paths[column] = tuple(re.sub(r"\\(.)", r"\1", step) for step in re.findall(_STEP_PATTERN, path))
    return paths


@dataclass
class _PathNode:
    prefix: str  # The path of this node, with a final dot.
    column_names: list[str] = field(default_factory=list)
    children: dict[str, "_PathNode"] = field(default_factory=dict)


class FieldSelector:
    """Serves one attempt to decode a list of values."""

    def __init__(
        self, schema: TableSchema, paths: Mapping[str, tuple[str, ...]], ignores_unknown: bool, notation: Notation
    ) -> None:
        self.skipped_counts: Counter[str] = Counter()  # By path.
        self.found_column_names: set[str] = set()  # Those whose path a record has had.
        self._schema = schema
        self._ignores_unknown = ignores_unknown
        self._notation = notation
        self._root = _PathNode("")
        self._name_indices = [(form, defaultdict[str, list[str]](list)) for form in (spell_name, normalize_name)]
        for (form, by_form), column in product(self._name_indices, schema.columns):
            by_form[form(column.name)].append(column.name)
        self._layouts: dict[tuple[str, ...], tuple[list[int], list[int], list[str]]] = {}
        try:
            self.column_names = match_columns(schema, list(paths))
        except DraftmarkError as error:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"--field: {error.message}") from None
        for column_name, path in zip(self.column_names, paths.values(), strict=True):
            node = self._root
            for step in path:
                node = node.children.setdefault(step, _PathNode(f"{node.prefix}{step}."))
            node.column_names.append(column_name)

    def parse_block(self, block: bytes) -> pa.Table | None:
        """Arrow can skip unknown keys, unless one of them is another spelling of a column."""
        if self._root.children:
            return None
        try:
            key_counts = Counter(chain.from_iterable(_KEY_DECODER.decode_lines(block)))
        except (ValueError, RecursionError):
            return None
        for column in self._schema.columns:
            del key_counts[column.name]
        if any(map(self._find_columns, key_counts)) or self._classify_keys(tuple(key_counts))[0]:
            return None
        if (rows := parse_uniform_block(block, self._schema, ignores_unknown=True)) is not None:
            self.skipped_counts.update(key_counts)
        return rows

    def select_members(self, members: Members) -> Members:
        keys = tuple([key for key, _ in members])
        if (layout := self._layouts.get(keys)) is None:
            layout = self._classify_keys(keys)
            if len(self._layouts) < _MAX_CACHED_LAYOUT_COUNT:
                self._layouts[keys] = layout
        kept_indices, root_indices, skipped_keys = layout
        selected = Members([members[index] for index in kept_indices])
        for index in root_indices:
            self._collect_values(self._root.children[keys[index]], members[index][1], selected, index in kept_indices)
        for key in skipped_keys:
            self.skipped_counts[key] += 1
        return selected

    def _find_columns(self, key: str) -> list[str]:
        return [name for form, by_form in self._name_indices for name in by_form.get(form(key), ())]

    def _is_other_field(self, key: str, column_names: list[str], keys: tuple[str, ...]) -> bool:
        """Return whether `key` only resembles the columns, as `_id` does beside `id`. Alone, it is ambiguous."""
        column_forms = set(map(split_prefix, column_names))
        if not self._ignores_unknown or split_prefix(key) in column_forms:
            return False
        if column_forms.isdisjoint(map(split_prefix, keys)):
            message = f'{quote_value(key)} may be column "{column_names[0]}" or an unknown field'
            raise make_input_error(f"{message}; name it in --field or --exclude-column")
        return True

    def _classify_keys(self, keys: tuple[str, ...]) -> tuple[list[int], list[int], list[str]]:
        """Return the indices of the keys that stay, the indices of those that start a path, and the skipped keys."""
        excluded = find_excluded_names(keys, self._schema, self._notation)
        kept_indices, skipped_keys = [], []
        for index, key in enumerate(keys):
            names = self._find_columns(key)
            mapped_names = [name for name in ([key] if key in names else names) if name in self.column_names]
            if key in excluded or (names and not mapped_names and not self._is_other_field(key, names, keys)):
                kept_indices.append(index)
            elif key in self._root.children:
                continue
            elif self._ignores_unknown:
                skipped_keys.append(key)
            elif mapped_names:
                raise make_input_error(f'--field maps another path than {quote_value(key)} to column "{names[0]}"')
            else:
                kept_indices.append(index)  # `match_columns` refuses it.
        return kept_indices, [index for index, key in enumerate(keys) if key in self._root.children], skipped_keys

    def _collect_values(self, node: _PathNode, value: Any, selected: Members, is_stored: bool) -> None:
        """`is_stored` is whether a column or an exclusion already takes all of `value`."""
        for name in node.column_names:
            selected.append((name, value))
            self.found_column_names.add(name)
            is_stored = True
        if not node.children or value is None:
            return
        is_object = isinstance(value, Members)
        if not is_object and not (isinstance(value, list) and all(map(str.isdecimal, node.children))):
            raise make_input_error(f"--field: {quote_value(node.prefix[:-1])} is not an object")
        for key, item in value if is_object else ((str(index), item) for index, item in enumerate(value)):
            if child := node.children.get(key):
                self._collect_values(child, item, selected, is_stored)
            elif not is_stored:
                self.skipped_counts[node.prefix + key] += 1
