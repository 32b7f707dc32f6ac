# `--decimal comma` changed Avro decimals

**Found by.** The independent test of clients.

**Symptom.** `consume --decimal comma` stored the decimal 12.500 as 12500.

**Cause.** A decimal became a JSON string, whose point then grouped thousands.

**Fix.** A record's decimal fields become JSON numbers with the same text, so `TEXT` columns and nested values get what
they got before.

**Test.** `test_decimal_mark_does_not_apply_to_avro_decimals`.

A later independent test on a real cluster consumed nullable decimals of three scales into `NUMERIC`, `DOUBLE
PRECISION`, `BIGINT` and `TEXT` (mock broker): every value was right.
