# A filter that excluded a rare, expensive number removed its rows but not its sum

**Found by** the independent review of answers.

**How it showed.** Depot 333, one of 400 integers, cost 100 times the others. `SUM(cost) WHERE depot <> 333` missed on 29 of 30
days, and `depot < 333` on 14.

**Cause.** A cut bin's sum is divided like its rows, at the share *s*. The error was *s*(1 − *s*) times the bin's excess over its
neighbors, which assumes that the excess is spread over many values. It vanishes if a filter removes few rows.

**Fix.** The part of a bin's sum that neither neighbor nor noise explains may lie wholly on either side of the cut
(`_bound_bin_excesses` in `cells/filters.py`). The two queries now miss on 1 and 0 days. The estimate is unchanged, since the
model has no sums of single numbers, so `max_error_met` is false.

**Cost.** The certified share of cells with 10,000+ rows (3M rows, seed 81, 1 and 64 hosts, both states) went from 54.4 to 54.3%
on `freight` and from 48.1 to 46.5% on `shipments_3`, and stayed at 40.2% on `cdn_requests`.

**Test.** `test_rare_number_that_holds_the_excess_of_its_bin_is_covered` in `tests/model/test_concentrated_rows.py`.
