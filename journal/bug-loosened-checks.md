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
