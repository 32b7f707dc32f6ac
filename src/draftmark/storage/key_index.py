"""A file that maps the key hashes of one segment to its row indices.

It is in no manifest, so opening a store deletes it. The body has the entries by ascending hash, and the footer has the
bounds and the checksum of each page.
"""

from pathlib import Path

import numpy as np
import xxhash

from draftmark.storage.column_filters import ValueFilter
from draftmark.storage.data_files import DataFile, write_data_file
from draftmark.storage.disk_space import DiskSpace, Reserve

KEY_INDEX_SUFFIX = ".keys"
_PAGE_ENTRY_COUNT = 512
_ENTRY = np.dtype([("hash", "<i8"), ("row_index", "<u4")])
_PAGE = np.dtype([("minimum", "<i8"), ("maximum", "<i8"), ("checksum", "<u8")])
_PAGE_BYTES = _PAGE_ENTRY_COUNT * _ENTRY.itemsize


def write_key_index(directory: Path, row_hashes: np.ndarray) -> DataFile:
    """Return a file that is deleted with its handle. Raise ENOSPC instead of using a reserve."""
    DiskSpace(directory).require_space(len(row_hashes) * _ENTRY.itemsize, Reserve.PEER_LOG)
    entries = np.empty(len(row_hashes), _ENTRY)
    entries["row_index"] = order = np.argsort(row_hashes)
    entries["hash"] = row_hashes[order]
    body, starts = entries.view(np.uint8).data, np.arange(0, len(entries), _PAGE_ENTRY_COUNT)
    pages = np.empty(len(starts), _PAGE)
    pages["minimum"] = entries["hash"][starts]
    pages["maximum"] = entries["hash"][np.append(starts[1:], len(entries)) - 1]
    checksums = [xxhash.xxh3_64_intdigest(body[at : at + _PAGE_BYTES]) for at in range(0, len(body), _PAGE_BYTES)]
    pages["checksum"] = np.array(checksums, np.uint64)
    file = write_data_file(directory, KEY_INDEX_SUFFIX, body, pages.tobytes())
    file.mark_obsolete()
    return file


def search_key_index(file: DataFile, hashes: np.ndarray) -> np.ndarray:
    """Return the indices of the rows with one of the ascending `hashes`. Only their pages are read and verified."""
    pages = np.frombuffer(file.read_footer(), _PAGE)
    numbers = np.flatnonzero(hashes.searchsorted(pages["maximum"], "right") > hashes.searchsorted(pages["minimum"]))
    if not len(numbers):
        return numbers
    offsets = numbers * _PAGE_BYTES
    sizes = np.minimum(file.info.size_bytes - file.info.footer_bytes - offsets, _PAGE_BYTES)
    ranges = zip(offsets.tolist(), sizes.tolist(), pages["checksum"][numbers].tolist(), strict=True)
    entries = np.frombuffer(b"".join(file.read_ranges(ranges)), _ENTRY)
    stored = np.ascontiguousarray(entries["hash"])
    found = hashes[stored.take(stored.searchsorted(hashes), mode="clip") == hashes]
    return entries["row_index"][ValueFilter("", found).match_values(stored)]
