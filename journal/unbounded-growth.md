# Routing maps and gateway memory

## Routing maps

With hot keys that change hourly on 500 simulated shards, routing maps filled etcd's 2 GiB in about 14 days.

| Option | Verdict |
|---|---|
| Delete old versions | Wrong answers: a scan of one key would miss shards. |
| Keep each slot's exact set of shards | 4 MB at 500 shards, over the transaction limit. |
| Keep up to 16 shard lists, and a bitmap of the slots that can be anywhere | Chosen. The bitmap has 8 KB. Formerly hot keys are read from every shard. |

In the test's hourly history, at most 44 records exist at once. Age alone bounds nothing if versions come fast, so balancing
is also paced.

## Gateway memory

Thirty minutes of ever-new keys took a gateway from 397 to 1,091 MB. The runs below use one node and one gateway, 1,000 new
text keys a batch, two model queries a batch and a retention of 30 s. Anonymous resident memory, in MiB:

| Policy | Keys/s | 30 s | 120 s | 240 s | 330 s |
|---|---|---|---|---|---|
| No trimming | 2,500 | 218 | 250 | 267 | 270 |
| `malloc_trim` after 16 MiB of growth | 2,500 | 188 | 196 | 191 | 239 |
| `malloc_trim` every 15 s (this process had compiled the kernels, and began 212 higher) | 2,500 | 385 | 399 | 398 | 453 |
| The same | 8,300 | 215 | 235 | 245 | 364 |

A trim takes 2 to 7 ms. The growth rule was dropped because a trim during a peak raises its threshold for good. Every trimmed
run is flat and then steps up once, after 270 to 300 s at either rate. The step is larger at the higher rate. None of them
reproduced the original growth.

A run of 30 minutes at 5,000 keys/s (commit 0b7b10d; this process also began about 210 MiB higher) levels off:

| Minutes | 0 | 2 to 10 | 10 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|
| Anonymous memory, sampled every 30 s, MiB | 386 | 547 to 618 | 568 to 643 | 561 to 675 | 562 to 630 |

A second run of 8 minutes sampled the allocators twice a second. The least heap in use stayed at 105 to 109 MiB in every minute, and
the heap's extent stopped growing at about 435 MiB. Python blocks grew by 40 a query, which `tracemalloc` traced to the parser and the
planner, whose caches are bounded. In the fifth and sixth minutes they jumped briefly by about 400,000, or three for each retained key.
That fits the step: the auditor's budget accrues with time, and an audit of a whole table converted every exact group to Python objects
to look up 32 of them. It now filters them in Arrow first. A rerun had no jump of that size in its first five minutes, but about the
same resident memory (up to 475 against 497 MiB), so the cause of the step is probable and not proven.
