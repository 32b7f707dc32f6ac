# Isolating tables in model refresh

## Problem

All tables share one watermark, and a tick waited for every table's delta, which the controller merged. A table of 16M
rows with four group columns of 2M values timed out. The timeout was taken for a lagging shard, so every table became
`partial`, and the next attempt covered even more rows. With 600 tables the lag reached 61 s. On 4 GB hosts, one settling
job killed merger after merger.

## A late delta

| Option | Verdict |
|---|---|
| A watermark per table | Rejected. Watermarks are promised to be monotonic across all queries. |
| Split the delta by shard or tick | Not built. The tick would still wait for the sum of the parts. |
| Publish the tick with a record that has no file, and let the job continue | Chosen. Gateways already refuse such a table. Inserts into it get 429 meanwhile, which bounds the backlog. |

A missing delta makes the controller close the tick again on its shards. Only a shard that fails that call lags, so no
timeout of model work can make an answer `partial`.

Small deltas are waited for up to 20 s: they are late only through a fault, and refusing them would gain nothing. The
limit for large ones was first 6 s, plus up to 3 s after a quick tick, so that a detour (3 s) causes no refusal. A row of
another table then took 13.3 s in one run, because it waits for two ticks. The limit is now 5 s plus 2.5 s; one run gave 5.0 s.

Gateways had the same coupling, since a view was loaded whole. Each table now loads by itself, with separate threads for
files under 4 MB.

## Too many keys

| Option | Verdict |
|---|---|
| Backpressure alone | The keys remain, so no window could ever be trained. |
| Drop the combinations, or share one key among rare values | Better models, but a change of the leaf format, which is to be replaced. |
| Build the table's models with fewer group columns | Chosen. It needs no model code. Models with different group columns cannot be queried together, so it costs one rebuild. |

Counting keys in the merger would be too late: a shard's sketch already holds them all. The sum of the models' key counts
is no estimate either, since most tables repeat their keys in every delta. So each record carries a HyperLogLog of 256
bytes per key family. Their union follows retention for free. The default limit of 8M is a judgment, meant to keep three
group columns with millions of combinations; so is the 1,500 bytes of host memory per key.

| Workload, 3 nodes on 5 cores | Omitted | Model queries refused for | Largest node |
|---|---|---|---|
| `many-keys` | Three of four columns | 44 s | 3.0 GB |
| `shipments`, 20M rows | `customer_id`, at 15M rows | 59 s | 2.3 GB |

## 600 tables

Three costs were quadratic or capped: each delta counted the rows of all tables, each job's budget walked all windows, and
only 8 coalescing jobs started per tick where 200 were needed. After those fixes, on 3 nodes:

| Change | Slowest row | CPU of the nodes |
|---|---|---|
| None further | 13.1 s | 225 s |
| Files up to 16 KiB skip the codec, and small deltas use one thread | 14.7 s | 202 s |
| The same on 6 nodes | 4.0 s | 224 s |

A profile had put 16 to 20% of the samples in the codec, but it counted waits for the GIL, and the latency did not
improve beyond noise. What remains is flat: about 6 ms per table and tick, in Python. One file for the small deltas of all
tables would remove part of it, and was left for the next format.

## Merger memory

One settled window of 264M freight rows in 110 pieces, limited to 300 MB, without a cluster:

| Merger's memory limit | Peak after the layout | Final peak |
|---|---|---|
| None | 2.06 GB | Not measured |
| 1.8 GB, as with 3 GB available | 1.21 GB | 1.89 GB |

The controller cannot tell a merger that ran out of memory from one that was restarted. So the first failure only halves
the memory, which changes little on a large host. Later ones also halve the rows. That limit must outlast a success, or
settling would join the halves again at once. It expires, or a brief outage would fragment the table for good.

## OPTIMIZE TABLE

Each statement moved the target tick, so under ingest no target was ever reached. The target now stays until it is done.
A new shard that lagged was at tick 0, which selected models that were not adjacent, and the job's row count was wrong.

## Details of version 0.5.0

### Training states

A table's *keys* are the values of its group columns, estimated within about 7%. A text counts once per 128 bytes. By default
(`max_table_key_count` = 0) the limit is 8 million, or one per 1,500 bytes of the controller host's memory if that is less.
Past it, the columns with the most values are omitted until at most half the limit can remain, and the models are
retrained. Groups of an omitted column then get wider intervals. Setting a higher limit restores the columns, as does 0 if the
default is over 10% above the limit that the table passed:
