# Some statements with parameters could not be described

**Found by.** The independent review of the gateway's fixes.

**Symptom.** Parameters of catalog queries, as in `HAVING count(*) > $1`, became text. `($1 || '-01')::date` and `LIKE
$1 ESCAPE $2` were refused. The origin of `date_bin` over a date was a date, where PostgreSQL has a timestamp.

**Cause.** The binder infers the types with sample values, and cannot read catalog queries.

**Fix.** A catalog query's parameter takes the type of an adjacent cast, number, count or boolean operator. A
concatenation with a parameter stays a parameter. In `to_date($1, 'DD/MM/YYYY')` and `width_bucket(x, $1, $2, n)`, the
constants that must agree get sample values together. Still open:
`ts - $1` takes an interval where PostgreSQL takes a timestamp, which would refuse `ts > now() - $1`.

**Cost.** None measured.

**Test.** `tests/differential/test_parameter_types.py`, with one expected failure.

The independent test of this fix found that `to_date($1, 'YYYY-MM-DD')` beside `$1::date` failed, since the sample text was only a
year. It is now a date. `width_bucket(x, $1::int, $2::int, n)` and `1 / ($1 - 1)` failed because every number had the sample value 1. A
failed description is now repeated with the numbers 2, 3 and so on, so an invalid statement is planned twice. One that is invalid for both
sets of values is still refused.

In an independent test of the repeated description, five statements were prepared through libpq, and each that ran had the described result types.
