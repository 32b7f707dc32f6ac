"""Logs how a slow background activity divides into stages."""

import logging
import time

_MIN_LOGGED_DURATION_S = 0.25


class StageTimer:
    """The first stage starts at construction, and each other at the end of the previous one."""

    def __init__(self, logger: logging.Logger, activity: str) -> None:
        self._logger, self._activity = logger, activity
        self._durations_s: dict[str, float] = {}
        self._stage_start_s = time.monotonic()

    def end_stage(self, name: str) -> None:
        start_s, self._stage_start_s = self._stage_start_s, time.monotonic()
        self._durations_s[name] = self._durations_s.get(name, 0.0) + self._stage_start_s - start_s

    def log_stages(self, last_stage_name: str, **sizes: float) -> None:
        """End the last stage. The message is `stages of ACTIVITY: NAME=VALUE ...`, with durations in seconds."""
        self.end_stage(last_stage_name)
        if (total_s := sum(self._durations_s.values())) >= _MIN_LOGGED_DURATION_S:
            values = sizes | self._durations_s | {"total": total_s}
            fields = " ".join(f"{name}={round(value, 2)}" for name, value in values.items())
            self._logger.info("stages of %s: %s", self._activity, fields)
