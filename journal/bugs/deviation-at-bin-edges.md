# STDDEV of a group between two bins was too high

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** a check of the independent sweep's lead on `STDDEV` by an integer. Its 316 gross misses did not reproduce.

**How it showed.** By an integer that nearly determines the column, 33 of 400 groups missed: 4.9 [1.8, 352] for 1.0.

**Cause.** A sampled value is its bin's mean, and its error was the bin's deviation. A small group's rows may all lie at the bin's end.

**Fix.** The error is the distance to the farther end, or less if the group's share of the rows rules that out. No group misses.

**Cost.** The median half-width of the suite's `deviation` class rose from 4.5 to 5.3% for 100,000+ rows, and its certified share fell
from 13.5 to 12.4%.

**Test.** `test_deviation_of_groups_that_lie_at_the_edge_of_two_bins` in `tests/model/test_rare_rows.py`.
