# The independent test of the core

This test recorded every request and response of clusters under faults, at 43fdf67, and checked them with a checker that imports nothing
from the product. It extended the load and checker of an earlier independent test.

## Histories

Clients sent keyed, permanent and unkeyed batches with retries and concurrent duplicates, queries in all modes, `as_of` replays, `DELETE`,
`ALTER TABLE` and `OPTIMIZE TABLE`. Each zone had an etcd member, forked nodes with a relay, and two forked gateways. A proxy cut links, also inside etcd.

| Seed | Cluster | Events | Faults | Result |
|---|---|---|---|---|
| 301 | Five nodes and etcd | 27,240 | 59 kills, pauses, cuts, drains, clock steps, and full, slow, empty and old disks | Clean |
| 302 | Three zones | 21,983 | 13, one at a time: a zone killed, paused, cut or erased, an etcd member replaced, and etcd's quorum lost | Safe; [one zone refused queries](bugs/cut-link-to-etcd-leader.md) |
| 303 | Three zones; table changes and `TRUNCATE` | 15,247 | 67 of those kinds, overlapping, and wrong clocks | [Rows expired early](bugs/delayed-tick-expires-rows-early.md) |
| 304 | Three zones | 31,333 | 92, likewise | Rows expired early |
| 305 | As 303, on five hosts, with compactions of etcd | 16,943 | 61, likewise | Clean |
| 306 | Three zones | 10,128 | 50 pauses of etcd's leader | Clean |
| 307 | Three zones, with both fixes | 14,710 | 7, one at a time; three cut two zones from each other | Clean; refusals ended within 19 s |

No acknowledged row was lost or duplicated, and no watermark went back. The checker judges:

- each batch's rows in each answer, by its watermarks, lagging shards, deletions and `retained_since`;
- the watermarks of duplicates, conflicts, and that a 429 stores nothing;
- the order of watermarks, the 30 s bound, the labels, and that `as_of` repeats an answer;
- early expiry, error fields, refusals without etcd's quorum, and health within 90 s of a fault's end;
- table changes, against DuckDB.

It flagged a planted lost batch, duplicate, earlier watermark and wrong total. It judges no latency, as the host's load average reached 380, and
no coverage, as no answer had an interval with width. Two rules were changed after they flagged. The harness records a fault's end after
ending it, so the quorum rule omits the last second. Expiry is judged by the client's clock, as ticks can run at half speed.

## Single runs

| Run | Result |
|---|---|
| 31.5 hours of ticks, by clock steps of 9 s, with kills, an emptied node, added nodes and two full restarts | Ordinary keys were known after 24.8 hours, and had expired after 25.4. Permanent keys stayed. |
| A zone is erased and removed, the others restart, a host is added, and a second zone is erased | Every retry got its first watermarks, and every count was right. |
| The controller's zone is cut from the others, but not from etcd | Answers stayed `complete`. |

## Lead

In seed 304, model files lost all copies and were rebuilt, with 251 retryable refusals. Two zones had just restarted, and a node avoids a peer for 20 s
after a failed copy, so all copies were probably in the third zone. That zone had a clock step, and was then erased.
