# Small Avro decimals got an exponent, and a long one stalled the consumer

**Found by** the independent test of clients, with a mock broker.

**Symptom.** A zero of scale 10 was stored in a `TEXT` column as `0E-10`. A decimal of 900 KB kept `consume` busy for over 45 s.

**Causes.** `str` of a `Decimal` has an exponent below a millionth. fastavro converts a decimal's bytes in quadratic time.

**Fix.** Decimal fields are written without an exponent. One of over 1,000 bytes or decimal places is a bad record.

**Cost.** Such values in a `TEXT` column are spelled differently than by 0.3.0, so a reserved batch with one conflicts if a
consumer of 0.3.0 was killed and not stopped.

**Tests.** `test_avro_decimal_has_no_exponent` and the next test in `tests/client/test_consume.py`.
