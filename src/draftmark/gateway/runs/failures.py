"""The model files of one table that have failed to load: when to retry each, and when to have it rebuilt. No I/O."""

import time
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from enum import IntEnum

_MAX_BACKOFF_S = 16.0
_UNLOADABLE_WEIGHT = 6


class FailureWeight(IntEnum):
    """How strongly one failure suggests that the content of a file is the cause."""

    DOWNLOAD = 0  # The controller's audit finds lost files.
    UNKNOWN = 1  # A worker died or timed out, or a step on all files failed. Six of these take over 30 s.
    EXCEPTION = 3


@dataclass
class _Failure:
    count: int = 0
    weight: int = 0
    retry_at_s: float = 0.0


class FileFailures:
    def __init__(self) -> None:
        self._failures: dict[str, _Failure] = {}  # By digest.

    @property
    def digests(self) -> Collection[str]:
        return self._failures.keys()

    def record_failure(self, digests: Iterable[str], weight: FailureWeight) -> None:
        """A failure during the backoff of the previous one does not count."""
        now_s = time.monotonic()
        for digest in digests:
            if (failure := self._failures.setdefault(digest, _Failure())).retry_at_s <= now_s:
                failure.retry_at_s = now_s + min(1 << failure.count, _MAX_BACKOFF_S)
                failure.count, failure.weight = failure.count + 1, failure.weight + weight

    def forget_failures(self, digests: Iterable[str]) -> None:
        for digest in digests if self._failures else ():
            self._failures.pop(digest, None)

    def is_in_backoff(self, digests: Iterable[str], min_weight: int = 0) -> bool:
        now_s, failures = time.monotonic(), filter(None, map(self._failures.get, digests))
        return any(each.retry_at_s > now_s and each.weight >= min_weight for each in failures)

    def list_unloadable_digests(self) -> list[str]:
        return [digest for digest, failure in self._failures.items() if failure.weight >= _UNLOADABLE_WEIGHT]
