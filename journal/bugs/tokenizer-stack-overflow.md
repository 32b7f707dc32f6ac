# Repeated command words killed the gateway

**Found by.** The independent review of the gateway's fixes.

**Symptom.** `SELECT 1` followed by `begin show` 20,000 times ended the process. It needed no grant.

**Cause.** After `BEGIN` or a semicolon, sqlglot's compiled tokenizer recurses at each word such as `SHOW`. The limits
on tokens apply only afterwards.

**Fix.** A command word is recognized only at the start of the text. Repeating each of 397 keywords and operators in
five forms showed no other crash.

**Cost.** None measured.

**Test.** `commands` in `tests/limits/test_parser_limits.py`.
