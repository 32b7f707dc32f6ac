# One failed download made a gateway refuse estimates at every later tick

**Found by** the independent test of limits.

**Symptom.** After the nodes had stalled for 5 s during the download of a window, 12 to 18% of the queries were refused, for good.

**Cause.** The file stayed in `failed_digests` until it was built, and compaction skipped every job with such a file. Stand-ins served
its rows, so no load needed it. Meanwhile the table never counted as loading, so neither the controller nor queries waited for its ticks.

**Fix.** A failure has a backoff, after which compaction retries the file. Only the files for which a *load* has failed keep a table
from counting as loading, and the next successful load clears them.

**Test.** `test_failed_download_behind_stand_ins_delays_no_view_and_is_retried` in `tests/gateway/test_load_failures.py`.
