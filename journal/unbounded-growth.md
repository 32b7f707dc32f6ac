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
run is flat and then steps up once, after 270 to 300 s at either rate. The step is larger at the higher rate. Its cause is not
known, nor whether it repeats: no run was longer than 7 minutes, and none reproduced the original growth.
