# Primary keys: one version of each event

**Problem.** A feed with 1.5% duplicates and 3% corrections gave a sum that was 4.4% too high, with a zero-width interval. Each
watermark must have one version of each key in both modes, at no more than 1.5 times the node CPU per row, with memory that does
not grow with the keys.

**Decision.** A table stores every version. When a tick closes, each shard's primary finds the versions that lost, and appends copies of them
to a hidden *replaced table* through the log. Scans omit the rows that have a copy. Estimates are a difference of two ordinary model sets.

## Models

| Option | Outcome |
|---|---|
| Subtract from the old files at each tick, as `DELETE` does | 14 to 21 s for a file of 40M rows, and scattered corrections touch every file. |
| Signed rows in the deltas | Every hard limit, extreme and proof of a group's existence in the estimator assumes positive counts. |
| A sign column in one table | No stratum resolves the sign, so no total stays exact. |
| **A second table, subtracted in the gateway** | Chosen. Training, files, failover and budgets are unchanged. The intervals add, and the miss rate is divided. |

The stored rows get 80% of the miss rate. An average is a + (a − b) r, with r the ratio of replaced to remaining values: dividing the
two differences would lose the correlation of sum and count. A difference keeps the rounding of its terms, so 10¹⁸ corrected to 2 gets a wide interval.

Hard limits alone would mark nearly every filtered group as possibly empty: the stored side proves only its sampled rows, and the
replaced side is limited only by its touched bins. So existence also follows from twice the interval's distance, about five standard errors.

The view's `tombstone_tick` is the tick through which the models omit replaced rows. A fold raises it through the successor that a
`DELETE` uses. The two tables never switch atomically. Instead, a copy has three hidden columns, by which a query selects those whose original
the view's models have:

| Column | Omits a copy whose original |
|---|---|
| `$replaced_tick` | was folded. The controller then drops such copies from the models, and the filter goes. |
| `$tick` | has expired. |
| `$deletion` | was deleted before it was replaced. Until the deletion takes effect, that row is visible, so it needs a copy. |

The first design for `DELETE` refused inserts until it took effect. `$deletion` made that unnecessary.

## Shards

| Question | Choice | Rejected |
|---|---|---|
| Who looks up keys | The primary, once a tick, in a thread | Each replica as it applies an entry: three times the CPU, and disk reads on the event loop |
| Failover | A command applies only at the count of copies from which it was computed, and a lookup omits rows that have a copy. | |
| A row's identity | A hidden sequence number, which each replica derives from the log | Its position, which merges and purges change |
| Order of segments | By time, so that late rows gather in few row groups | By arrival: 3% of late rows widen the bounds of every row group. By lane: a correction can change it. |
| Order within a batch | The gateway drops a batch's own losers | Ordering its chunks, which are retried separately |
| Routing | The table's first map, for ever | Moving a slot needs its old keys on the new shard. |
| Purging replaced versions | Only with retention and `DELETE` | At each fold, which would refuse earlier values of `as_of` |

Memory is one tick's keys, and 16 MB of flags for each scan. Not done: an index by time across segments. Without it, a lookup reads the row groups of late
rows in every segment whose times span it.
