# 2 GiB of distinct text on a host stopped training

**Found by** the independent test of table changes.

**How it showed.** With 560,000 distinct texts of 4,000 bytes, `OPTIMIZE` failed with `ArrowCapacityError` and a
`DELETE` never finished.

**Cause.** Training regrouped rows by their number of values alone, and one Arrow array holds 2 GiB.

**Fix.** A batch also ends at 128 MiB of dictionaries.

**Cost.** More and smaller batches for tables with much text.

**Test.** `test_batches_are_bounded_by_the_bytes_of_their_texts` in `tests/model/test_long_texts.py`.
