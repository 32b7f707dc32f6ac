# `load`, `consume` and `insert` refused ordinary input

**Found by.** The independent test of connectors.

**Symptom.** `consume` stopped at a 1.02 MB dead letter, Avro bytes, `DROP COLUMN` or an expired commit marker. `load`
refused a rerun after `ADD COLUMN`, `1e+05`, an empty gzip part, pzstd's frames, and dates that a later column decides.
`insert` retried a bad key for 15 minutes.

**Cause.** Separate omissions: a producer's default limit, a stale schema, a position that stopped before markers, cuts
that depend on the table's width, and missing cases in the decoders.

**Fix.** The position advances to the end of what was fetched. A conflict in part 0 is retried with the other cuts. Keys
are checked first and sent as UTF-8. An ambiguous column is converted again after the others. Accepting every integer
with an exponent failed an existing test, rightly: Excel's `1.23E+11` has lost digits, and stays refused.

**Cost.** One more coordinator write after a transaction marker.

**Test.** The last tests of `tests/client/test_consume.py`, `tests/client/test_commands.py` and
`tests/client/test_client.py`; `tests/loading/test_unchanged_values.py`.

A later independent test on a real cluster loaded `2E+06` and `-3e5` as integers from a gzip file with an empty first
member, beside an empty zstd file: both rows were stored, once after a rerun.
