# A gateway did not stop

**Found by** CI: `test_optimize_reports_a_training_error` timed out after 600 s. Repeated in a loop, it hung in about one of 350 runs.

**Symptom.** `ViewCache.close` waited forever for the loop that loads views, which had been cancelled and was still running.

**Cause.** In Python 3.11, `asyncio.wait_for` returns the result, and discards the cancellation, if both arrive in one iteration of the
event loop. `hold_slot` used it for each access to a lock file.

**Fix.** All nine calls use `wait_for_result`, and ruff bans `asyncio.wait_for` in the source. `asyncio.timeout` was rejected here: after a
blocked event loop it reports a timeout although the result has arrived, and a gateway would then bypass its disk cache.

**Test.** `tests/store/test_host_slots.py` cancels at each of the first iterations, and fails without the fix.
