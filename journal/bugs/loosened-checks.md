# Three checks were changed after they failed

**Found by** a review of the journal (known bug 6.6).

## Coverage in the scale benchmark: fixed

The first check failed any class below its confidence. Its replacement added weights and a significance test, and passed
classes at 92.4 to 94.0% per query.

The weights are right. The scorer samples covered and missed cells separately, so a sample can be half misses at a coverage of 99%.
The significance test was a loosening. A class now fails below its confidence, per cell or per query, at any number of queries.
The test of each size band stays as a further check. By their recorded figures, five classes of the first run on 50 servers fail.
No run on many machines was repeated.

**Test.** `test_coverage_below_the_confidence_fails` in `tests/bench/test_scale_promises.py`.

## The fault checker's retention rule: fixed

The rule skipped `as_of` answers, let partial answers keep rows forever, and did not count from partial watermarks. It now
does all three. It also requires one `retained_since` per watermark, which never decreases.

An `as_of` value still does not count as a published tick. The first rule was wrong there: a client can choose any time
between two watermarks, and no window ends at it. After an outage, the promise's "one tick" is as long as the outage: two full runs
served rows of up to 57 s under a retention of 20 s, after etcd had no quorum for 36 s.

**Test.** Six more invalid histories in `tests/faults/test_checker.py`.

## The load of the operations test: open

One run had the full load, on 13 shared cores of a host at a load average of about 40. A time limit ended it during the last restart. It
violated no safety rule, but 76 of 2,158 estimates were refused with 429 or 503 while a host was added and removed.
The test allows none, so it would fail whenever CI is short of CPU, and it keeps a quarter of the load. It was not
run on idle cores, so a cause in the product is not ruled out. `rolling-restart` and `replace-node` have the full load, without TLS.

## Review of all changed checks

A reader who wrote none of them compared every test line of eb3d38c that 8802aa2 changed or removed and that has an assertion, seed,
timeout or size. None is less strict about behavior that is still promised.

| Test | Change | Verdict |
|---|---|---|
| The fault checker's retention rule | Above | It has the old bound for the answers that were checked, from more ticks. |
| `test_scale_promises.py` | The valid history covers 10 of 10 cells, not 8 | The stricter check rejects 8 of 10. |
| `error_scenarios.py` | Three scenarios and those of the mixture turn off more terms | New terms cover the same errors. Each scenario must still fail without its own term and pass with it. |
| `test_intervals.py` | An unproven `CASE` has width | I3 requires it. |
| `test_suite.py` | The pooled class `all` may fail beside the planted one | It contains the planted misses. The verdict is asserted again. |
| `test_access.py`, `test_user_sessions.py` | A session ends after a new password | It had only to gain no rights. |
| `test_http_limits.py`, `test_memory_cap.py` | The connections are authenticated, by two users | The limits have the same values, and now count authenticated connections. |
| `test_election_and_membership.py`, in 46655a1 | The reported controller also answers no ping | The same limit and assertion. A new test has the controller that answers. |
| `test_routing_history.py` | One more key stays | The bound on all others is unchanged. |
| `cause_drift` (38be4f7, a later reader) | The scenario also turns off `table_trend` | As strict. It covers 100% with `drift` and 59% without. With `table_trend` on, it covers 97% without `drift`, and so would not test that term. |
| The sweep's tie check (ef984da, a later reader) | A tied cell accepts only the values of its peers | Stricter than before, but it accepts some wrong ranks: cells count as peers if they have a value in common, also across partitions, and for adjacent `dense_rank` values. A partition of two groups passed with rank 3. Open: `test_rank_of_a_cell_that_is_no_peer_is_reported`. |
| `test_top_groups.py`, `test_deltas.py`, `test_coverage.py`, the differential test | Tighter conditions | Stricter |
