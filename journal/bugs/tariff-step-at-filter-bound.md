# The average of a weight class with its own tariff missed

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the [independent test of answers](../independent-tests-of-answers.md). **Small misses remain.**

**How it showed.** The cost steps up at weights of 100, 1,000 and 5,000, and a fifth of the carriers carry only 24,000. Under `weight >= 5000`, the largest carrier's
`AVG(cost)` was 1,770 [1,741, 1,800] for 1,892, with `max_error_met` true. By carrier, 5 to 15 of 40 missed. 0.3.0 has it too.

**Cause.** `bin_slope` gives every key the cut bin's error per passing row of the *table*. Most of those rows are the full loads, while most passing rows of the other
carriers are in the cut bin. Without full loads, at most 1 of 50 carriers missed on three seeds, against 2 to 8.

**Failed attempt.** Four times `bin_slope` still left 2 to 7 misses.

**Fix.** A key also gets the error of the amount by which its share of the cut bin exceeds its share of the passing rows. At most 1 of 50 carriers misses on those
seeds. On a cluster of one host, none of 80 missed. On 42 hosts, `auto` now scanned for the largest carriers.

**What remains.** On 42 hosts, 8 of 80 cells missed in `model` mode, by up to 1.3 half-widths instead of 4.1, without `max_error_met`. The term probably understates a
step, since it takes the mean of the changes toward both neighbors. That has no test.

**Cost.** No coverage or certified share changed on `freight`, `payments` and `shipments_3` (settled, seed 77, 1 to 2M rows, 976 queries). Streaming was not compared.

**Test.** `test_average_of_a_weight_class_with_its_own_tariff` in `tests/model/test_tariffs_and_timetables.py`.

An independent test of 260 random filtered queries on six hosts found no error, lost coverage or change of the median width. It did not repeat this bug's table.
