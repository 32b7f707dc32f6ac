# A model that no gateway could load was never rebuilt

**Found by** the independent test of the life of a table's models.

**Symptom.** Every estimate of a table was refused until `OPTIMIZE TABLE`, with "is being rebuilt from its rows". Nothing was, and the
status said `ok`.

**Cause.** [Two bugs](window-sample-of-other-values.md) made such files. A gateway logged the failed build and repeated it. It could not
tell which of the run's files had failed, and no message told the controller.

**Fix.**

- After a failed build of several files, the gateway builds each half (`TableRuns.finish_build`). That finds the files that fail by
  themselves. If only their sum fails, the halves are served.
- `gateway/runs/failures.py` retries a file with a backoff of up to 16 s. After two exceptions, or six dead workers, the gateway reports
  it. Workers that are killed for 20 s therefore cause no rebuild.
- The controller treats the file as lost: its reference loses its holders. So the existing rebuild runs, and gateways that have the
  file keep answering. Removing the file from the view would have let one short gateway stop the estimates of all.
- If the same rows are reported again, or their job is stuck, their plan is replaced too. That has a backoff which doubles from 10 s to
  an hour, so a gateway that can load nothing does not keep the nodes busy.
- The table is `rebuilding` from the first failure, and `/ready` has `unavailable_table_count`. It stays 200, because all gateways
  usually lack the same model, and a load balancer would then stop the inserts and the other tables too.

**Cost.** The new one-way message `report_unloadable_files`. A controller of 0.5.0 ignores it, and gateways repeat it, so a table that
0.5.0 left in this state recovers once one gateway and the controller are upgraded. On a cluster that 0.5.0 had left with such a file, the
table answered as soon as `cluster up` of the new code returned, after 13 s.

**Tests.** `tests/views/test_unloadable_models.py` and `tests/gateway/test_load_failures.py`.
