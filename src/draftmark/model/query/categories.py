"""What all queries of one view that group by the same single category have in common."""

from collections.abc import Callable, Hashable
from typing import Any, TypeVar

import numpy as np

from draftmark.model.dictionaries import NULL_CODE
from draftmark.model.query.arrow_arrays import take_values
from draftmark.model.query.group_ids import build_id_table
from draftmark.model.query.table_index import TableIndex

_MAX_CODE_COUNT = 1 << 16  # A Category takes up to 30 bytes per code and window.

_Value = TypeVar("_Value")


class Category:
    """`table` has the codes that any model has, the largest groups first. `values` has their values."""

    def __init__(self, index: TableIndex, name: str) -> None:
        codes = [each.code_maps[name].codes for each in index.all_models if name in each.code_maps]
        if len(codes) < len(index.all_models):  # The rows of a model that lacks the column are NULL in it.
            codes.append(np.array([NULL_CODE]))
        for window in index.windows[:1]:
            if (family := window.model.column_families.get(name)) is not None:
                codes.insert(0, window.code_maps[name].codes.take(window.model.key_tables[family].key_codes[name]))
        self.name = name
        self.table = build_id_table([each.astype(np.int64) for each in codes], len(index.dictionaries[name]))
        self.values = take_values(index.dictionaries[name], self.table.ids)
        self._results: dict[Hashable, Any] = {}

    def reuse_result(self, key: Hashable, compute_result: Callable[[], _Value]) -> _Value:
        """Return the first result that was computed for `key`. Callers must not modify it."""
        if (result := self._results.get(key)) is None:
            result = self._results.setdefault(key, compute_result())
        return result


def get_category(index: TableIndex, name: str) -> Category | None:
    """Return None unless the column `name` is a category of at most _MAX_CODE_COUNT values."""
    if name not in index.categories and 0 < len(index.dictionaries.get(name, ())) <= _MAX_CODE_COUNT:
        index.categories.setdefault(name, Category(index, name))
    return index.categories.get(name)
