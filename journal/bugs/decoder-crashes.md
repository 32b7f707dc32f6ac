# One number, index or scale killed a gateway

**Found by.** The independent tests of connectors and of access and limits.

**Symptom.** `1e-99999999` for a NUMERIC column, a Parquet dictionary index out of range, and a decimal scale of
268,435,458 each ended the process.

**Cause.** Arrow indexes its powers of ten and its dictionaries unchecked. Parquet batches were never validated, and no
validation covers scales.

**Fix.** `validate_table` checks scales and runs Arrow's full validation on every Arrow stream and Parquet batch.
Arrow's JSON reader parses no decimals: it reads NUMERIC as doubles where no number has over 15 digits, and Python reads
the other blocks.

**Cost.** One more pass over Parquet batches, and over JSON for a table with NUMERIC columns. `changed-values.md`
has the times.

**Test.** `tests/loading/test_damaged_input.py`, which also decodes 20,000 mutated bodies in a child process.

**Bounds checks.** At 43fdf67, the tests of `model`, `scan`, `store`, `loading`, `postgres`, `gateway`, `limits`, `sql`, `sweep` and `differential` ran
with `NUMBA_BOUNDSCHECK=1` on an empty kernel cache: 3,039 passed, and the 9 expected failures failed. Vector intrinsics are not checked by it.
