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

## Details of version 0.5.0

### The auditor

An answer is skipped as `no_budget`, or as `too_costly` if its check would take over 60 CPU seconds per shard. Measured coverage is per gateway, and restarts with it.
