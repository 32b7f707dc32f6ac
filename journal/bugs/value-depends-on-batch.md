# `consume` read a record differently in different batches

**Found by** the independent test of clients, and a comparison of about 80 JSON values alone and beside each other, for
eight column types.

| Symptom | Cause | Fix |
|---|---|---|
| Under `--epoch-unit`, `20270113` was a bad record alone, and a time in 1970 among Unix times | The majority of the batch decided | Such a record is always bad |
| `load` and HTTP did the same, although Unix times of 2027 say nothing about a number of 8 digits | All numbers had a vote | Only numbers of the same length have one, and a tie refuses |
| The JSON number `1.23E+11` was refused as an integer, unless another record had a string there | It was taken for Excel's rounded text | A JSON number is exact |

Files keep a vote, because a column of birth dates in Unix time has a few values that spell a date, and no option could
accept them. The vote decides only between a refusal and the Unix time.

**Cost.** `consume` refuses true Unix times that spell a date: in milliseconds, about 0.5% of those from January to
August 1976; in seconds, under 5% of those of 1970. The real command stored the records before `20270113`, and exited with its offset.

**Tests.** The two named `..._in_every_batch` in `tests/client/test_consume.py`, and `test_value_is_exact_or_refused`.
