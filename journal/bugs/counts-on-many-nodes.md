# Counts on 470 servers were flagged as too high

**Found by** the scale benchmark's checker (known bug 6.7): 14,568 counts exceeded the recorded acknowledgements.

**Likely cause.** A producer writes its acknowledgements only at its end, and one was ended early. Duplicates in that run
cannot be ruled out.

**Fix.** Each `ingest` first records its planned row count. If acknowledgements are missing, `report` fails with the run's
name and both counts, and leaves `COUNT(*)` unchecked. The tests are in `tests/bench/test_scale_promises.py`.

**Check on 260 nodes.** One run at commit 4ada260, on 11 cores, with etcd and three gateways:

```sh
python -m tests.faults run --output-directory run --seed 6701 --nodes 260 --hosts 260 --light-load --mean-row-count 4000 \
  --scenario kill-gateway --scenario kill-controller --scenario pause-node --scenario pause-gateway \
  --scenario pause-controller --scenario kill-node --scenario deposed-primary
```

No row was missing, changed or stored twice. All 1,778 batches (6,992,160 rows) were acknowledged, after 524 attempts without a response and
1,638 retryable refusals. `exact` had the row count and checksum of all 1,240 batches of the tables without retention, and of
396 of the other 538; the rest expired unscanned. All 1,420 model answers of `COUNT(*)` by lane, at 78 watermarks, had zero
width and were within the bounds of the acknowledgements.

**Open: the run failed `progress`.** After the controller's pause of 11.5 s, the controller changed four more times, and a batch
was visible only after 82 s. Answers were `stale`, and inserts got 429. After 90 s, 13 shards were still under-replicated, so the last
two scenarios did not run. The load average was 290, and calls to etcd timed out. [Later runs](busy-controller-deposed.md) traced the stall to lack of CPU, and such failovers to false reports.
