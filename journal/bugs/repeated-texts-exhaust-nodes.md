# One batch of repeated long texts took every node past 4 GiB

**Found by** the independent test of storage.

**How it showed.** 8,000,000 rows that used 4,000 dictionary texts of 60 KB got 503, and all three nodes passed 4 GiB,
again after each restart.

**Cause.** Each piece has a copy of the texts that it uses, so 240 MB became up to 9.6 GB. Entries were limited by their
compressed size, and the delta held all copies at once.

**Fix.** Chunks and entries are sized with those copies, uncompressed. A batch above 1 GiB by that measure gets 413
before it is opened. Models read [bounded batches](long-texts-stop-training.md), and a delta does not decode a text
for each sampled row.

**Cost.** A dictionary-encoded batch whose texts exceed 1 GiB once decoded may have to be sent in parts.

**Test.** `test_batch_whose_repeated_texts_are_too_large_is_refused_before_any_row` in `tests/store/test_writer.py`, and
`tests/model/test_long_texts.py`.
