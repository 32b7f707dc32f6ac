# The console showed results as what they were not

**Found by** the independent test of the console (known bugs 2.27, 5.11 and 5.14).

| Symptom | Cause | Fix |
|---|---|---|
| An old result stayed under new SQL, and the check confirmed it | Nothing compared the editor with the request | The result is marked with its query; check and export are disabled |
| Rows chosen by estimates were "exact values" | Only the visible cells were examined | Only mode `exact` is called exact; a result of keys alone can be checked |
| "has no rows" of a group with rows | `group_ids` kept the selection below a window | Such groups are listed too, with NULL for the window functions |
| "has no rows" after the table was re-created | The check resolves the name again | It is refused if a named table's id has changed |
| Lines ran through empty hours | Points were joined regardless of distance | A line breaks at 1.5 times the smallest step |
| "exact 100" for 99.9999; "999.99 to 999.99" | Everything was rounded to nearest | Values without an interval keep their digits; bounds are rounded outward |
| Sign-out reached one tab; tabs overwrote each other's drafts | The token was per tab, and the draft was shared | A shared session id ends every tab's session; each tab keeps its draft |
| `NULL` and 'NULL' merged; `1234-56-78` was a date; `{a\|b}` was markup | Texts were not quoted, validated or escaped | They are |
| Health said "refused" and a small lag while all shards lagged | Readiness stood for the answers' status, and the watermark advances without lagging shards | It shows both states, and the lagging shards instead of the lag |

Errors now explain a dead gateway, an empty sign-in and `timeout_ms`, a refused token brings the sign-in back, sorting
uses every digit, and years and axis labels are not garbled.

**Cost.** The console lists the tables before each query and after each check.

**Test.** The last nine tests of `tests/gateway/test_console.py`.
