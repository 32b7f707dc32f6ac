# Two misses that are not traced (open)

Neither has a test or an attempted fix.

| Found by | Case | Seen |
|---|---|---|
| The independent test of answers | `claim` is 0 except in rows with a rare status. `SUM(claim) WHERE status <> 'in_transit'` by carrier, on one host, was 0 [0, 2,629] for 242,514 in one group of 277, and another missed by 13 half-widths. `max_error_met` was false. | In two trainings of one seed, and not in others |
| The work on [small pairs](bug-small-pairs-ignore-lane-totals.md) | One pair holds a lane's whole excess, and `carrier NOT IN (...)` rejects it. | 3 to 20 of 6,000 lanes missed. On another table, 0 to 6 of 3,000 did in 16 queries, all among its 59 such lanes. |
