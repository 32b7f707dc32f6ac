# The console repeated writes, and kept a rejected user's rows

**Found by** the independent test of the console, and by a run of `scripts/test` on a busy host.

| Symptom | Cause | Fix |
|---|---|---|
| A double-click or a held Ctrl+Enter ran an `INSERT` or `DELETE` again. | Run was disabled only during the request. | Key repeats are ignored, and so is the same write within a second of its success or of the last ignored repetition. |
| An `INSERT` that was run again after a reload, or after a 503, was stored twice. | Its attempt id was in a variable, and only kept after a lost connection. | The tab's storage has it from before the request until a success or a final error. |
| The next user of a tab saw the rows and history of one whose password had changed. | A 401 removed only the token. | It clears the result, tables, health page, editor and history. |
| 1.7M rows froze the page for 24 s. | One `JSON.parse` with a reviver | Slices of 500,000 characters, between which the page responds and Cancel works. |
| Estimates failed without the coordinator. | Each run waited for the list of tables. | That list is refreshed beside the query. |
| `COPY` and a proxy's error page gave JavaScript errors; a password stayed in the editor; a result was not marked after a change of settings. | | `COPY` is downloaded, and the others are handled. |

**The failing test.** In `test_group_that_is_excluded_below_a_window_has_rows`, "Check exactly" once stayed disabled for 30 s. The button stays so only if the query fails,
and the run did not record the error. Twelve new samples all answered, so a retryable refusal was the guess, and the console now retries one three times.
The test then failed again, and printed the [real cause](../test-reviews.md): it was the sample after all.

**A regression**, found by the independent test of the fixes to writes and clients. An upsert was stored and then interrupted by a reload or Cancel, and another write replaced its row.
Running it again gave `INSERT 0 1` and stored nothing, because the kept attempt id gave the same idempotency key. Such a run now has the URL parameter `rerun_id`, which its automatic
retries share. It changes the key of an upsert and no other, so appended rows are still stored once, and an upsert that reads its own table is still refused once if its rows have changed.
Dropping the id after a timeout or another write was rejected: it would append rows twice, and misses the writes of other clients. Release 0.5.0 ignores the parameter. The cost is one
refresh of the catalog for a rerun that has an attempt record. Still open: without a primary key, a rerun after a `DELETE` of the stored rows succeeds and does not restore them.

The same test showed that `/* /* x */ select */ INSERT` passed for a query, and so escaped the double-click guard. The search for the first keyword now counts nested comments.

**Tests.** `tests/gateway/test_console.py`, from `test_double_click_and_held_key_run_a_write_once` on.
