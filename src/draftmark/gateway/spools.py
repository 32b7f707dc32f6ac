"""Temporary files of rows, and the external sort of a result that does not fit in memory."""

import shutil
from collections.abc import Iterable, Iterator
from itertools import compress
from pathlib import Path
from tempfile import SpooledTemporaryFile

import numpy as np
import pyarrow as pa

from draftmark.arrays.arrow_streams import encode_stream
from draftmark.arrays.table_sizes import slice_table
from draftmark.concurrency.query_budget import check_budget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.scan.preview import Preview, find_first_rows
from draftmark.storage.disk_space import Reserve

RUN_BYTES = 32 << 20  # Sorted in memory.
MAX_MERGED_RUN_COUNT = 64

_MAX_MEMORY_BYTES = 2 << 20
_RUN_PAGE_BYTES = 256 << 10


class Spool:
    """Pages of rows that are written, and then read once. The file has no name, so it ends with its process."""

    def __init__(self, directory: Path, max_memory_bytes: int = _MAX_MEMORY_BYTES) -> None:
        self._directory, self._max_memory_bytes = directory, max_memory_bytes
        self._file = SpooledTemporaryFile(max_memory_bytes, dir=str(directory))  # noqa: SIM115
        self._page_sizes: list[int] = []

    def __del__(self) -> None:
        self._file.close()

    def write_page(self, payload: memoryview | pa.Buffer) -> None:
        if self._file.tell() + len(payload) > self._max_memory_bytes:
            usage = shutil.disk_usage(self._directory)
            if usage.free - len(payload) < (reserve_bytes := Reserve.PLACEMENT.compute_bytes(usage.total)):
                message = f"the query's temporary files would leave the gateway's disk under {reserve_bytes >> 20} MiB"
                raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"{message}; free space in its cache directory")
        self._page_sizes.append(self._file.write(payload))

    def read_pages(self) -> Iterator[pa.Table]:
        self._file.seek(0)
        for size_bytes in self._page_sizes:
            yield pa.ipc.open_stream(self._file.read(size_bytes)).read_all()
        self._file.close()


class ExternalSorter:
    """Sorts rows by the `order` of a preview. Its memory is that of RUN_BYTES, whatever the number of rows."""

    def __init__(self, preview: Preview, directory: Path) -> None:
        self._preview, self._directory = preview, directory
        self._pending: list[pa.Table] = []
        self._pending_bytes = 0
        self._levels: list[list[Spool]] = [[]]  # A run of each level is the merge of the runs of the level before.

    def add_rows(self, rows: pa.Table) -> None:
        self._pending.append(rows)
        self._pending_bytes += rows.nbytes
        if self._pending_bytes < RUN_BYTES:
            return
        self._levels[0].append(self._write_run(self._sort_pending()))
        for index, runs in enumerate(self._levels):
            if len(runs) == MAX_MERGED_RUN_COUNT:
                self._levels += [[]] if runs is self._levels[-1] else []
                self._levels[index + 1].append(self._write_run(self._merge_runs([run.read_pages() for run in runs])))
                runs.clear()

    def read_sorted_rows(self) -> Iterator[pa.Table]:
        runs = [run.read_pages() for runs in self._levels for run in runs]
        yield from self._merge_runs([*runs, self._sort_pending()]) if runs else self._sort_pending()

    def _find_order(self, rows: pa.Table) -> np.ndarray:
        return find_first_rows(self._preview, rows, np.ones(rows.num_rows, np.bool_))

    def _sort_pending(self) -> Iterator[pa.Table]:
        pending, self._pending, self._pending_bytes = self._pending, [], 0
        if pending:
            rows = pa.concat_tables(pending).combine_chunks()
            yield from slice_table(rows.take(self._find_order(rows)), _RUN_PAGE_BYTES)

    def _write_run(self, tables: Iterable[pa.Table]) -> Spool:
        run = Spool(self._directory, max_memory_bytes=1)
        for rows in tables:
            check_budget()
            for page in slice_table(rows, _RUN_PAGE_BYTES):
                run.write_page(encode_stream(page))
        return run

    def _merge_runs(self, runs: list[Iterator[pa.Table]]) -> Iterator[pa.Table]:
        """Sort the first rows of all runs. The order is final up to the first row that is its run's last loaded one."""
        heads: list[list[pa.Table]] = [[] for _ in runs]
        is_open = np.ones(len(runs), np.bool_)
        while True:
            for index in np.flatnonzero(is_open):
                if sum(rows.nbytes for rows in heads[index]) < _RUN_PAGE_BYTES:
                    page = next(runs[index], None)
                    is_open[index] = page is not None
                    heads[index] += [] if page is None else [page]
            row_counts = np.array([sum(map(len, head)) for head in heads])
            if not row_counts.any():
                return
            rows, ends = pa.concat_tables(each for head in heads for each in head).combine_chunks(), row_counts.cumsum()
            order = self._find_order(rows)
            ranks = np.empty_like(order)
            ranks[order] = np.arange(len(order))
            spans = list(map(slice, ends - row_counts, ends))
            # The sort is not stable, so any row that ties with a run's last one can have its highest rank.
            final_count = min((ranks[span].max() + 1 for span in compress(spans, is_open)), default=len(order))
            yield rows.take(order[:final_count])
            kept = (rows[span].filter(ranks[span] >= final_count) for span in spans)
            heads = [[head] if len(head) else [] for head in kept]
