# The schema of a small body took gigabytes

**Found by** the independent test of clients.

**Symptom.** Each of two bodies under 1 MB blocked a gateway's event loop and took 3 GiB in 5 s, when the test killed it: an
Arrow schema whose 10,000 fields refer to one name of 500 KB, and a Parquet group of such a name with 10,000 columns. A Parquet
footer with 120,000 columns of one name held the decoding thread for over 24 s.

**Cause.** Only rows were charged. Arrow copies a flatbuffer's text for each reference, and a group's name into the path of each
column, as soon as it reads the message or the footer.

**Fix.** Both are read and charged before Arrow sees them: fields, time zones, the metadata of fields, schemas and messages, and
the Arrow schema in a Parquet footer. A body has at most 2,000 fields, like a CSV header.

**Cost.** A body of 15 columns took 0.13 to 0.20 ms to read as Arrow, for 0.08 to 0.15 before, in three alternating runs on a
busy machine. For Parquet, the difference was within the noise.

**Tests.** The last four of `tests/loading/test_damaged_input.py`.
