# Three misses that are not traced (open)

None has a test or an attempted fix. For the last one, the query uses the cities' own keys, which have few time buckets, because the bins
seem to misstate another measure. The same table, trained in one process for 42 hosts, uses those keys too but misses on no day.

| Found by | Case | Seen |
|---|---|---|
| The independent test of answers | `claim` is 0 except in rows with a rare status. `SUM(claim) WHERE status <> 'in_transit'` by carrier, on one host, was 0 [0, 2,629] for 242,514 in one group of 277, and another missed by 13 half-widths. `max_error_met` was false. | In two trainings of one seed, and not in others |
| The work on [small pairs](bug-small-pairs-ignore-lane-totals.md) | One pair holds a lane's whole excess, and `carrier NOT IN (...)` rejects it. | 3 to 20 of 6,000 lanes missed. On another table, 0 to 6 of 3,000 did in 16 queries, all among its 59 such lanes. |
| The independent test of the interval fixes | On 42 hosts, `AVG(delay) WHERE city <> 'T300'` by day missed on 18 of 30 days with `max_error_met` true: 23.03 [22.87, 23.18] for 25.11. The city is one of 900 alike, and the delays have incidents of other keys. After a price step, `AVG(price)` missed on 8. | In three trainings, at 8802aa2 and a02d077 |
