# Extending windows instead of retraining them

**Replaced** by [synopsis-schedule.md](synopsis-schedule.md): each row is binned once, and files are added.

## The problem

Every window had its own structure, so each merge trained its rows again. A row was read about 13 times on the way to 60 TB.
On 50 one-core servers the merges fell behind: 11 to 40 windows were live, and each cost every query 2 to 5 ms.

Figures are single runs on a shared 32-core host. Pairs such as 62 / 83 are the certified percentages of cells with
10,000+ and 100,000+ rows, as means per query.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Obstacle |
|---|---|
| Add two model files of one structure | 1% of `freight` rows are late, so each window's first bucket overlaps all of its predecessor's, and no coarser grid contains both. The float16 grids would also lose every addend below 1/2048 of a cell. |
| Train each row once, at the final resolution | On 500 hosts, a lane with 10,000 rows per billion has 6 rows in a first-level report. The report would list rows. |
| Open buckets on each host | State on every replica, which a failover must rebuild |
| **Report new rows in the plan of the joined window, and add them to the merger's saved sums** | A key cannot gain bins, so rows are still trained once per level. |

| Question | Choice and reason |
|---|---|
| Where are the sums kept? | On the merger's disk only. They take over twice the model's bytes, so copies would cost more traffic than a lost checkpoint does. It costs one more window. |
| Can a key change its tier? | No. The grids, the exact totals and the weights each cover a prefix of the keys, and fixed tiers preserve all three. A new key joins the tier of its row rate. |
| Is the summary round removed? | No. It finds new keys, broken dependencies and drift before any report, and the same summary then serves a new structure. It takes 0.5 to 1.2% of the raw bytes, and a second read per level. |

## Resolution

The first version kept the tiers that suited the first rows. 150 ad hoc queries of seed 1, on 30M `freight` rows and 2 hosts:

| Models | MB | Certified | Query ms |
|---|---|---|---|
| One window, trained at once | 43 | 70 / 87 | 7.9 |
| Five windows | 43 | 49 / 78 | 13.3 |
| One window, extended four times | 12 | 43 / 74 | 8.1 |

It left most of its byte limit unused. Now the grids take all added bytes, and the first plan gives keys the bins of a larger
window, with fewer time buckets at first. On 100M rows, with a limit of twice the first size:

| Planned growth | Steps | MB | Certified | Cells with 10,000+ rows within 2% |
|---|---|---|---|---|
| 1 | 1 | 145 | 72 / 89 | 97.9% |
| 4 | 1 | 138 | 63 / 81 | 96.5% |
| 1 | 4 | 64 | 60 / 83 | 78.0% |
| **2** | 4 | 72 | 62 / 83 | 91.4% |
| 4 | 4 | 68 | 61 / 80 | 95.6% |
| 4, and up to half more bytes at first | 4 | 89 | 66 / 83 | 96.8% |

The guess that planning for the final size is best was wrong: bytes matter more. The limit was then lowered to 1.6 times
the first size, since gateways fetch the whole file after each extension. The table was not measured again.

## Coverage

Tables of 5M rows in five steps, with 150 standard queries and a planned growth of 4. Ten attack tables, `payments` and
`wide` ended as one window. Their cells with 10,000+ rows had a coverage of 99.3 to 99.8% and at most 0.02% gross misses.
They certified from 22 points less (`attack_year`) to 3 points more than five windows of three to six times the bytes.

Six tables were never extended. `shipments`, `ad_bids`, `lineitem` and `attack_coarse_times` have an ascending identifier,
`attack_texts` has a drifting text, and `attack_periodic` failed the test of time buckets. Such tables keep the old merges.
[Extrapolated bins](#ascending-columns) later solved this for numbers.

## Ascending columns

| Option | Result |
|---|---|
| Append bins and join earlier ones, as for time | Not built. The trees route by top bin, and the density's products use each bin's score, so earlier sums could not be converted exactly. |
| Ignore the drift of identifiers | Not built. `promised_date` of `shipments` ascends too, and is filtered. |
| **Learn the bins and trees from the sample, with each row moved ahead by 0 to 7 windows** | Nothing is converted. The first rows use an eighth of that column's bins. |

Steps of 2M rows on one host, with 120 queries of each mix. Coverage is per query, of cells with 10,000+ / 100,000+ rows.

| Table, steps, seed | Windows | MB | Certified: ad hoc; standard | Lowest coverage | Query ms: ad hoc; standard |
|---|---|---|---|---|---|
| `shipments_3`, 5, 2 | 5 | 41 | 67 / 93; 56 / 84 | 99.1 / 98.9 | 5.4; 6.4 |
| | 1 | 14 | 68 / 94; 58 / 82 | 99.0 / 98.6 | 3.2; 2.7 |
| `shipments_2`, 7, 4 | 7 | 61 | 68 / 85; 62 / 78 | 99.0 / 98.4 | 5.4; 7.8 |
| | 1 | 14 | 56 / 77; 54 / 74 | 97.2 / 95.9 | 2.7; 3.7 |
| `attack_coarse_times`, 5, 2 | 5 | 19 | 71 / 90; 79 / 91 | 99.5 / 100 | 3.7; 3.0 |
| | 1 | 6 | 49 / 74; 65 / 81 | 98.4 / 98.0 | 2.3; 4.4 |

So it trades certified answers for query CPU, as every extension does, probably through the limit of 1.6 times the first
bytes. `ad_bids` and `lineitem` still do not extend at 10M rows. The guess that their identifiers were the only cause was
wrong: `app_version` and `l_linestatus` drift too, and a new category value has no bin of its own.

## The schedule

An extension adds no window, so a fast table on few hosts is now due every 6 s, not 14 s.
`benchmarks/training_schedule.py` at 2M rows/s, if every extension fits:

| Cluster | Time | Windows: mean, most | Deltas | Trainings per row | To a gateway, % of raw |
|---|---|---|---|---|---|
| One host, before | 5 minutes | 4.1 | 6.4 | 2.7 | |
| One host | 5 minutes | 2.2, 3 | 3.0 | 2.8 | 3.6 |
| One host | 1 hour | 3.3, 5 | 3.0 | 2.9 | 3.9 |
| 500 hosts | 10 hours | 7.7, 11 | 15.5 | 2.0 | 3.0 |
| 500 hosts | 131 hours, 60 TB | 14.0, 17 | 15.6 | 2.0 | 3.0 |

The simulated jobs are too fast. On 6 nodes of one host at 1M rows/s for two minutes, an extension took 6.3 to 8.0 s and its
swap one more tick. So one ran every 10 s, and deltas do not halve as simulated. Every extension fitted, at most two windows
were live, and nodes took 4.1 cores. In 40 checked answers, each size band had a coverage of at least 99%.

On 500 hosts a row is thus read five times: for its delta, and twice on each of two levels. The target is three. The second
level could take its summary from the first level's checkpoint, and hosts could keep first-level rows in memory between the
rounds. Neither is built.

## Many hosts

Simulated `freight` under `arrival`, with 200 ad hoc queries of seed 41. Traffic is in percent of each level's raw bytes.

| Hosts | Rows | First level | Second level | Certified | Within 2% |
|---|---|---|---|---|---|
| 100 | 78M | None was live | 5.1 | 57 / 81 | 89 / 97 |
| 100 | 361M | 6.2, in six steps | 5.4, in four steps | 50 / 68 | 83 / 94 |
| 500 | 1,168M | 3.9, in two steps | 6.2 | 47 / 62 | 79 / 89 |

The last run had only four deltas, which took 6.4% with the first list of names; a longer run had measured 2.4%. Its
certified share is below the earlier 58 / 71, which had another seed and no first-level window. The old merges were not run
on these inputs, and the size limits were not varied.
