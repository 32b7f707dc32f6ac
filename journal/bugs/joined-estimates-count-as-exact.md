# A selection by joined estimates counted as certain

**Found by** the independent test of answers.

**How it showed.** Gap filling with `WHERE n IS NULL` found 190 empty hours for 70, with `max_error_met`. A sum over the top three hours was 202 [202, 202] for 544.

**Cause.** The selection was skipped if the stage's frame was exact. That frame is the series, and the estimates come from a lookup. The same
test ignored rows of exact keys that an inner `HAVING` left undecided.

**Fix.** The frame's rows must be certain too, and so must every table that the condition or a sort key looks up.

**Cost.** None for other queries.

**Tests.** `tests/sql/test_possible_worlds.py`.
