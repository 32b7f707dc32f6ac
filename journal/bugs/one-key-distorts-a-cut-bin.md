# A value that one carrier uses was spread over the other carriers

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** `dwell` was −1 in 20% of one carrier's rows and in 0.1% of the others. `COUNT(*) WHERE dwell >= 0` missed for 28 to 30 of
60 carriers, by about 0.2%. So did a bound on a second timestamp in a window whose earliest rows all came from one late carrier.

**Cause.** A key's cut bin is divided at the table's share, which that carrier had set. `key_bin` looked only at the key's own
counts, in which the difference is within noise.

**Fix** (`measure_share_errors`). The keys with finer bins have exact counts within the cut bin, so the remainder shows how far the other keys'
share is from the table's. Any key's excess rows in a cut bin may distort it too. The binomial noise of the cut is the least
error. No carrier misses on those three tables. On six other tables, 26 to 40 of 60 missed under the second timestamp, and now at most one.

**Failed attempt.** The excess rows alone left 26 to 33 misses on five of the six: the late carrier's own bin was not cut.

**Cost.** 0.35 points of certified large cells on six tables (3M rows, seed 4177, 1 host, both states); 1.2 on `freight`.

**Test.** `test_sentinel_of_one_carrier_is_not_spread_over_the_others` in `tests/model/test_unlike_keys.py`.
