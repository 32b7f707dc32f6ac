"""How the next job of one kind and table differs from those that failed. No I/O."""

import math
from dataclasses import dataclass

from draftmark.controller.training_policy import TrainingJob
from draftmark.storage.model_transfer import DISK_FULL_MESSAGE

STUCK_FAILURE_COUNT = 3
MIN_SPLIT_ROW_COUNT = 1_000_000  # A smaller job does not fail because of its size.
_MAX_BACKOFF_S = 60.0
_MAX_SMALL_JOB_BACKOFF_S = 4.0
_MIN_ROW_LIMIT_S = 120.0
_MAX_ROW_LIMIT_S = 3600.0


@dataclass
class JobRetries:
    """From the second failure, each one halves the rows of a job and doubles the delay."""

    failure_count: int = 0
    last_error: str = ""
    retry_at_s: float = -math.inf
    _max_row_count: float = math.inf
    _row_limit_s: float = 0.0  # How long `_max_row_count` applies. Each split extends it.

    @property
    def is_stuck(self) -> bool:
        return self.failure_count >= STUCK_FAILURE_COUNT

    @property
    def lacks_space(self) -> bool:
        """The second attempt has another merger, which offers its file to other nodes."""
        return self.failure_count >= 2 and DISK_FULL_MESSAGE in self.last_error

    def get_max_row_count(self, now_s: float) -> float:
        """The limit outlasts a success, or the parts of a split job would be joined again at once."""
        return self._max_row_count if now_s < self.retry_at_s + self._row_limit_s else math.inf

    def reset_failures(self) -> None:
        self.failure_count = 0

    def record_failure(self, job: TrainingJob, error: str, now_s: float) -> None:
        self._max_row_count = self.get_max_row_count(now_s)
        if now_s > self.retry_at_s + 4 * self._row_limit_s:  # This failure is unrelated to the last split.
            self._row_limit_s = 0.0
        is_large = job.rows.row_count >= MIN_SPLIT_ROW_COUNT
        if is_large and self.failure_count:
            self._max_row_count = min(self._max_row_count, job.rows.row_count / 2)
            self._row_limit_s = min(max(4 * self._row_limit_s, _MIN_ROW_LIMIT_S), _MAX_ROW_LIMIT_S)
        backoff_s = 2.0 ** min(self.failure_count, 10) - 1
        self.retry_at_s = now_s + min(backoff_s, _MAX_BACKOFF_S if is_large else _MAX_SMALL_JOB_BACKOFF_S)
        self.failure_count += 1
        self.last_error = error
