# The auditor's test

**Problem.** Decide from a stream of audits that a class under-covers. Widening is permanent, so false alarms accumulate.

Options, compared by reasoning:

- **A binomial test on cells.** The cells of one answer share their misfit. One unlucky query with 32 missed cells would
  look like overwhelming evidence.
- **A binomial test on audits, repeated after each.** Repeated looks reject an honest class eventually, and a long good
  history hides a class that breaks later.
- **Chosen: a CUSUM of bets.** One audit is one observation, its share of missed cells. The bound on false alarms holds
  for any correlation within an audit and any mix of confidence levels, and the reset at zero forgets old history.

The tests simulate the worst case, in which all cells of an audit miss together: over 20,000 audits, at most 2 alarms at
a miss rate of 5% and at least 200 at 30%. On a running cluster, a class patched to be 2% too high with a 1% half-width
is widened twice, to 2.25, then covers; a second class stays at 1, and another gateway adopts the factor.

Not built: auditing fleet-wide cells on sampled segments. A model of a window spans all shards, so there is no model
answer for one segment to compare with. Such cells are checked by whole scans, two shards at a time, up to 60 CPU seconds.

## Ending a widening

A permanent factor made [one scoring error](bugs/auditor-counts-null-bounds-as-misses.md) an outage of precision. The options:

| Option | Verdict |
|---|---|
| The factor expires after a time or a number of audits | A class whose cause persists under-covers again after each expiry. |
| Score the served intervals, scaled down around their estimates | Hard limits clip many intervals, and the truth of a `MIN` is often at an end. Scaled, those would always miss. |
| **Chosen: estimate the audited query again without the factor** | One more estimate for each audit of a widened class, at most one a second |

A second CUSUM bets on the cells that only the factor covers, and removes it after 62 clean audits at 0.95. Simulated over
20,000 audits whose cells all miss together, it never ends the widening of a class that misses 20%. The same call with the
largest factor tells whether widening could cover a miss at all. Only such misses are evidence for widening.

## Details of version 0.5.0

### The auditor

An answer is skipped as `no_budget`, or as `too_costly` if its check would take over 60 CPU seconds per shard. Measured coverage is per gateway, and restarts with it.
