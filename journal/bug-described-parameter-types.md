# Some statements with parameters could not be described

**Found by.** The independent review of the gateway's fixes.

**Symptom.** Parameters of catalog queries, as in `HAVING count(*) > $1`, became text. `($1 || '-01')::date` and `LIKE
$1 ESCAPE $2` were refused. The origin of `date_bin` over a date was a date, where PostgreSQL has a timestamp.

**Cause.** The binder infers the types with sample values, and cannot read catalog queries.

**Fix.** A catalog query's parameter takes the type of an adjacent cast, number, count or boolean operator. A
concatenation with a parameter stays a parameter. Still open: sample values make `to_date($1, 'DD/MM/YYYY')`,
`width_bucket(x, $1, $2, n)` and `1 / ($1 - 1)` fail, and `ts - $1` takes an interval where PostgreSQL takes a
timestamp.

**Cost.** None measured.

**Test.** `tests/differential/test_parameter_types.py`, with three expected failures.
