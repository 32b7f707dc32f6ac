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
and the run did not record the error. The sample was the first guess, but twelve new ones all answered. What remains is a retryable refusal: a model query has 0.3 s to read the
watermark, and the console, unlike the Python client, showed the first 503. That cause is inferred, not observed. The console now retries a refused query three times, and the test prints any error.

**Tests.** The last six of `tests/gateway/test_console.py`.
