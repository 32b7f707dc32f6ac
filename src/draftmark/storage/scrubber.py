"""Gradual verification of a store's files, which finds damage in rows that no query reads."""

import random
from collections.abc import Sequence

from draftmark.storage.data_files import DataFile

SCRUB_INTERVAL_US = 60_000_000
MAX_URGENT_BYTES = 256 << 20


class Scrubber:
    """Selects one file per interval, and exported files sooner: damage in those blocks another replica's repair."""

    def __init__(self, age_us: int) -> None:
        self._next_age_us = age_us + SCRUB_INTERVAL_US
        self._verified_names: set[str] = set()
        self._urgent_names: set[str] = set()

    def prioritize_files(self, files: Sequence[DataFile]) -> None:
        self._urgent_names = self._urgent_names or {file.info.name for file in files}

    def select_files(self, files: Sequence[DataFile], age_us: int) -> list[DataFile]:
        """Return the files to verify at this checkpoint."""
        selected, size_bytes = [], 0
        urgent = [file for file in files if file.info.name in self._urgent_names]
        while urgent and size_bytes < MAX_URGENT_BYTES:
            selected.append(urgent.pop())
            size_bytes += selected[-1].info.size_bytes
        self._urgent_names = {file.info.name for file in urgent}
        if files and age_us >= self._next_age_us:
            self._next_age_us = age_us + SCRUB_INTERVAL_US
            unverified = [file for file in files if file.info.name not in self._verified_names]
            if not unverified:
                self._verified_names.clear()
            selected.append(random.choice(unverified or files))
            self._verified_names.add(selected[-1].info.name)
        return selected
