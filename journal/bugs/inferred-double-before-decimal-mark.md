# `--create` inferred a double that lost digits

**Found by.** The independent test of clients.

**Symptom.** With the first decimal comma below row 1,000, 12345678901234567 was stored as ...568.

**Cause.** While the decimal mark was unknown, a block with a comma could not be cast, so its digits and bounds were not
checked.

**Fix.** Each number is then read by its own mark. One with two readings is too short to lose digits.

**Test.** `test_digits_are_checked_before_the_decimal_mark_is_known`.

A later independent test on a real cluster inferred two ordinary files with grouped numbers and either decimal mark,
with the same values as 0.3.0.
