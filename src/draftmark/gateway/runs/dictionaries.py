"""Loads the united dictionaries of a table's runs. One process of the host computes each large result."""

import weakref
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import pyarrow as pa

from draftmark.gateway.runs.dictionary_parts import DictionaryPart, create_part, join_parts
from draftmark.gateway.runs.run_files import Run, append_trailer, format_key, unpack_body
from draftmark.gateway.runs.run_store import RunStore
from draftmark.model.container import list_file_parts
from draftmark.model.estimation.table_view import MergedDictionary, find_listed_types, unite_dictionaries
from draftmark.storage.model_files import compute_digest

ResultT = TypeVar("ResultT")

# Of one category in all runs. Up to these, each view unites its dictionaries again, in the order that queries prefer.
_MAX_REUNITED_VALUE_COUNT, _MAX_REUNITED_BYTES = 1 << 18, 16 << 20
_MIN_SHARED_VALUE_COUNT = 1 << 13  # Each process unites fewer values faster than it maps a file.
_FILE_BYTES_PER_VALUE = 50  # A guess, which sets the timeouts of the disk.


class UnitedDictionaries(dict[str, MergedDictionary]):
    """By category. While this object lives, later views reuse its parts."""

    def __init__(self) -> None:
        super().__init__()
        self.parts: list[DictionaryPart] = []


class DictionaryLoader:
    def __init__(self, store: RunStore, table_id: str) -> None:
        self._store, self._table_id = store, table_id
        self._parts = weakref.WeakValueDictionary[str, DictionaryPart]()  # By digest of the name and the runs.

    async def load_dictionaries(self, runs: Sequence[Run]) -> UnitedDictionaries:
        """Return those of the categories with a stratum set of their own. Few queries need any other."""
        synopses, united = [run.stored for run in runs], UnitedDictionaries()
        small_types, small_count = {}, 0
        for name, value_type in find_listed_types(synopses).items():
            dictionaries = [each.synopsis.dictionaries.get(name) or pa.nulls(1, value_type) for each in synopses]
            value_count, size_bytes = sum(map(len, dictionaries)), sum(each.nbytes for each in dictionaries)
            if value_count <= _MAX_REUNITED_VALUE_COUNT and size_bytes <= _MAX_REUNITED_BYTES:
                small_types[name], small_count = value_type, small_count + value_count
            else:
                parts = await self._load_parts(name, runs, dictionaries)
                united[name] = join_parts(parts)
                united.parts += parts

        def unite_small() -> dict[str, MergedDictionary]:
            return {name: unite_dictionaries(synopses, name, each) for name, each in small_types.items()}

        if small_types:
            digest = compute_digest(b"".join(run.checksum for run in runs))
            shared_count = small_count if len(runs) > 1 else 0
            united.update(await self._load_result(digest, shared_count, dict[str, MergedDictionary], unite_small))
        return united

    async def _load_parts(self, name: str, runs: Sequence[Run], dictionaries: list[pa.Array]) -> list[DictionaryPart]:
        parts, digest = list[DictionaryPart](), compute_digest(name.encode())
        for run, values in zip(runs, dictionaries, strict=True):
            if (part := self._parts.get(digest := compute_digest(digest.encode() + run.checksum))) is None:
                part = await self._load_result(digest, len(values), DictionaryPart, create_part, values, tuple(parts))
                part.values = part.values if parts else values
                self._parts[digest] = part
            parts.append(part)
        return parts

    async def _load_result(
        self, digest: str, value_count: int, result_type: Any, compute: Callable[..., ResultT], *arguments: Any
    ) -> ResultT:
        store = self._store
        if value_count < _MIN_SHARED_VALUE_COUNT:
            return await store.run_in_thread(compute, *arguments)

        def pack_result() -> memoryview:
            return memoryview(b"".join(append_trailer(list_file_parts(compute(*arguments)), None)))

        key, size_bytes = format_key(self._table_id, digest + ".dictionaries"), _FILE_BYTES_PER_VALUE * value_count
        content = await store.cache.get_file(store.directory, key, size_bytes, lambda: store.run_in_thread(pack_result))
        result: ResultT = await store.run_in_thread(unpack_body, content, result_type)
        return result
