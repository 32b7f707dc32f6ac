"""The key hashes of all rows of a table on a shard, each with its tick. They tell which segments a lookup must read.

The index is a tree over the prefixes of the hashes. A node merges its files in size tiers, and passes its entries
to its children once it has _MAX_NODE_ENTRY_COUNT. So a key is written and searched a logarithmic number of times, and
no step holds more than a node's entries in memory. The files are in no manifest, so opening a store deletes them.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import xxhash

from draftmark.storage.compaction import select_merge
from draftmark.storage.data_files import DataFile, write_data_file
from draftmark.storage.disk_space import DiskSpace, Reserve

_SUFFIX = ".hashes"
_MAX_NODE_ENTRY_COUNT = 1 << 20
_PREFIX_BIT_COUNT = 2  # Per level.
_PAGE_BYTES = 4096
_ENTRY = np.dtype([("hash", "<u8"), ("tick", "<i8")])
_PAGE_ENTRY_COUNT, _PAGE_WORD_COUNT = _PAGE_BYTES // _ENTRY.itemsize, _PAGE_BYTES // 8
_ENTRIES_PER_WORD = 4  # Of the Bloom filter. With four bits for each, under 1% of other hashes pass.
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class TooManyMatchesError(Exception):
    """A search has passed its limit. The caller narrows it."""


def _mix_hashes(hashes: np.ndarray) -> np.ndarray:
    """The hash of an integer key is that integer."""
    mixed = hashes.view(np.uint64) * _MULTIPLIER
    mixed ^= mixed >> np.uint64(32)
    return mixed * _MULTIPLIER


def _compute_bloom_bits(hashes: np.ndarray) -> np.ndarray:
    """Use bits that neither the prefix of a node nor the index of a word depends on, unless the tree is huge."""
    shifts = (hashes >> np.uint64(shift) & np.uint64(63) for shift in (0, 6, 12, 18))
    return np.bitwise_or.reduce([np.uint64(1) << each for each in shifts])


class _HashFile:
    """The body has a Bloom filter and then the entries by ascending hash. The footer has checksums and page bounds."""

    def __init__(self, directory: Path, entries: np.ndarray, prefix_bit_count: int) -> None:
        self.entry_count, self._prefix_bit_count = len(entries), np.uint64(prefix_bit_count)
        self.first_tick, self.last_tick = int(entries["tick"].min()), int(entries["tick"].max())
        self._bloom_page_count = -(-len(entries) // (_ENTRIES_PER_WORD * _PAGE_WORD_COUNT))
        words, hashes = np.zeros(self._bloom_page_count * _PAGE_WORD_COUNT, np.uint64), entries["hash"]
        np.bitwise_or.at(words, self._locate_words(hashes), _compute_bloom_bits(hashes))
        body = memoryview(words.tobytes() + entries.tobytes())
        DiskSpace(directory).require_space(len(body), Reserve.PEER_LOG)
        checksums = [xxhash.xxh3_64_intdigest(body[at : at + _PAGE_BYTES]) for at in range(0, len(body), _PAGE_BYTES)]
        footer = np.concatenate([np.array(checksums, np.uint64), hashes[::_PAGE_ENTRY_COUNT]])
        self._file: DataFile = write_data_file(directory, _SUFFIX, body, footer.tobytes())
        self._file.mark_obsolete()

    def _locate_words(self, hashes: np.ndarray) -> np.ndarray:
        fractions = hashes << self._prefix_bit_count >> np.uint64(32)
        return (fractions * np.uint64(self._bloom_page_count * _PAGE_WORD_COUNT) >> np.uint64(32)).view(np.int64)

    def read_entries(self) -> np.ndarray:
        return np.frombuffer(self._file.read_contents(), _ENTRY, self.entry_count, self._bloom_page_count * _PAGE_BYTES)

    def find_entries(self, hashes: np.ndarray, bloom_bits: np.ndarray) -> np.ndarray:
        """Return the entries with one of the ascending `hashes`."""
        footer = np.frombuffer(self._file.read_footer(), np.uint64)
        checksums, minimums = np.split(footer, [(len(footer) + self._bloom_page_count) // 2])

        def read_pages(numbers: np.ndarray) -> np.ndarray:
            sizes = np.minimum(self._file.info.size_bytes - footer.nbytes - numbers * _PAGE_BYTES, _PAGE_BYTES)
            ranges = zip((numbers * _PAGE_BYTES).tolist(), sizes.tolist(), checksums[numbers].tolist(), strict=True)
            return np.frombuffer(b"".join(self._file.read_ranges(ranges)), np.uint64)

        page_numbers, word_indices = np.divmod(self._locate_words(hashes), _PAGE_WORD_COUNT)
        is_first = np.diff(page_numbers, prepend=-1) > 0
        words = read_pages(page_numbers[is_first])[(is_first.cumsum() - 1) * _PAGE_WORD_COUNT + word_indices]
        if not len(hashes := hashes[words & bloom_bits == bloom_bits]):
            return np.empty(0, _ENTRY)
        ends = hashes.searchsorted(np.append(minimums[1:], hashes[-1]), "right")
        entries = read_pages(np.flatnonzero(ends > hashes.searchsorted(minimums)) + self._bloom_page_count).view(_ENTRY)
        stored = np.ascontiguousarray(entries["hash"])
        return entries[_expand_ranges(stored.searchsorted(hashes), stored.searchsorted(hashes, "right"))]


def _expand_ranges(starts: np.ndarray, stops: np.ndarray) -> np.ndarray:
    lengths = stops - starts
    return np.arange(lengths.sum()) + np.repeat(stops - lengths.cumsum(), lengths)


@dataclass
class _PrefixNode:
    prefix_bit_count: int
    files: list[_HashFile] = field(default_factory=list)
    children: dict[int, "_PrefixNode"] = field(default_factory=dict)  # By the next bits of the hash.

    def _split_hashes(self, hashes: np.ndarray) -> list[tuple[int, slice]]:
        """Return each child's number with its non-empty part of the ascending `hashes`."""
        numbers = hashes << np.uint64(self.prefix_bit_count) >> np.uint64(64 - _PREFIX_BIT_COUNT)
        bounds = numbers.searchsorted(np.arange((1 << _PREFIX_BIT_COUNT) + 1, dtype=np.uint64)).tolist()
        parts = enumerate(map(slice, bounds, bounds[1:]))
        return [(number, part) for number, part in parts if part.start < part.stop]

    def drop_files(self, dropped_tick: int) -> None:
        self.files = [each for each in self.files if each.last_tick > dropped_tick]
        for child in self.children.values():
            child.drop_files(dropped_tick)

    def add_entries(self, directory: Path, entries: np.ndarray, dropped_tick: int) -> None:
        """`entries` have ascending hashes. A merge omits those through `dropped_tick`."""
        sizes = [*(each.entry_count for each in self.files), len(entries)]
        is_full = sum(sizes) >= _MAX_NODE_ENTRY_COUNT and self.prefix_bit_count + _PREFIX_BIT_COUNT < 64
        if (merged_count := len(sizes if is_full else select_merge(sizes, int, _MAX_NODE_ENTRY_COUNT))) > 1:
            entries = np.concatenate([*(each.read_entries() for each in self.files[1 - merged_count :]), entries])
            order = entries["hash"].argsort(kind="stable")
            entries = entries.take(order[entries["tick"][order] > dropped_tick])
            del self.files[1 - merged_count :]
        if is_full and 2 * len(entries) >= _MAX_NODE_ENTRY_COUNT:
            for number, part in self._split_hashes(entries["hash"]):
                child = self.children.setdefault(number, _PrefixNode(self.prefix_bit_count + _PREFIX_BIT_COUNT))
                child.add_entries(directory, entries[part], dropped_tick)
        elif len(entries):
            self.files.append(_HashFile(directory, entries, self.prefix_bit_count))

    def find_entries(
        self, hashes: np.ndarray, bloom_bits: np.ndarray, after_tick: int, through_tick: float
    ) -> Iterator[np.ndarray]:
        for file in self.files:
            if after_tick < file.last_tick and file.first_tick <= through_tick:
                entries = file.find_entries(hashes, bloom_bits)
                yield entries[(after_tick < entries["tick"]) & (entries["tick"] <= through_tick)]
        for number, part in self._split_hashes(hashes):
            if child := self.children.get(number):
                yield from child.find_entries(hashes[part], bloom_bits[part], after_tick, through_tick)


class TableKeyIndex:
    """For one thread at a time. After an error, it may lack entries, and must be cleared."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.clear_keys()

    def clear_keys(self) -> None:
        self.through_tick = 0  # It has the keys of all rows through this tick.
        self.searched_row_count = 0  # By the lookups that it would have helped, while it is empty.
        self.added_count = 0
        self._root = _PrefixNode(0)

    def add_keys(self, hashes: np.ndarray, ticks: np.ndarray, dropped_tick: int) -> None:
        entries, order = np.empty(len(hashes), _ENTRY), (mixed := _mix_hashes(hashes)).argsort()
        entries["hash"], entries["tick"] = mixed[order], ticks[order]
        self.added_count += len(entries)
        self._root.drop_files(dropped_tick)
        self._root.add_entries(self._directory, entries, dropped_tick)

    def find_keys(
        self, hashes: np.ndarray, after_tick: int = 0, through_tick: float = math.inf, max_count: float = math.inf
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return pairs of an index into `hashes` and the tick of a row with that hash, as two arrays.

        Raise TooManyMatchesError if there are over `max_count` pairs.
        """
        order = (mixed := _mix_hashes(hashes)).argsort()
        mixed = mixed[order]
        distinct, parts = mixed[np.append(True, mixed[1:] != mixed[:-1])], [(order[:0], np.empty(0, np.int64))]
        for found in self._root.find_entries(distinct, _compute_bloom_bits(distinct), after_tick, through_tick):
            starts, stops = mixed.searchsorted(found["hash"]), mixed.searchsorted(found["hash"], "right")
            if (max_count := max_count - (stops - starts).sum()) < 0:
                raise TooManyMatchesError
            parts.append((order[_expand_ranges(starts, stops)], found["tick"].repeat(stops - starts)))
        indices, ticks = map(np.concatenate, zip(*parts, strict=True))
        return indices, ticks
