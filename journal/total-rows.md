# Total rows in delimited files

**Problem.** A spreadsheet's `Total,,600.75` was stored as data, so `SUM` returned 1201.5 without a warning. The same happened without the label.

## Options

| Option | Result |
|---|---|
| Refuse a list of labels | Misses unlabelled totals and other languages, and refuses a carrier named Total. Not built. |
| Refuse any row that equals the sum of earlier rows | Refuses `1, 2, 3`. Not built. |
| Skip detected rows | A false detection would lose a row silently. Not built. |
| **Refuse by arithmetic, with a threshold that depends on what sets the row apart** | Chosen. `--total-rows keep` overrides it. |

The check runs on converted blocks in `convert_blocks`, which `load` and HTTP share, so it needs no number parser of its own. It keeps prefix
sums for at most 100 rows per marker.

## Measured

[An independent test](independent-test-data-0.5.0.md#total-rows) later changed the scores of labelled rows.

Random files with one text and one number column, on a seed that was not used for tuning. False refusals are of 700 ordinary files, and
detections of 50 files with a last row that has the sum. The three figures are for 4, 10 and 100 rows.

| Numbers | Texts | False refusals | Found: `Total`, % | No label, % | Unknown label, % |
|---|---|---|---|---|---|
| Amounts with cents | Any of the kinds below | 0, 0, 0 | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 |
| 1 to 999 | Plain | 0, 0, 0 | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 |
| 1 to 999 | 10% NULL, or 20% `Total` | 0, 1, 0 | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 |
| 1 to 9 | Plain | 0, 0, 0 | 100, 100, 100 | 100, 100, 100 | 0, 94, 100 |
| 1 to 9 | 10% NULL | 0, 0, 0 | 100, 100, 100 | 70, 88, 100 | 0, 90, 100 |
| 1 to 9 | 20% `Total` | 10, 4, 0 | 34, 94, 100 | 100, 100, 100 | 0, 90, 100 |
| -3 to 3 | Plain | 0, 0, 0 | 88, 100, 96 | 20, 28, 76 | 0, 0, 30 |
| -3 to 3 | 10% NULL | 0, 0, 0 | 84, 96, 96 | 6, 12, 16 | 0, 0, 18 |
| -3 to 3 | 20% `Total` | 22, 19, 1 | 26, 20, 28 | 10, 38, 80 | 10, 10, 30 |

A sum of single digits with both signs looks like any other value, so no rule can tell it from data.

On a busy host, decoding 100 rows took 5.7 and 6.5 ms with the check, and 5.3 and 4.8 ms without. A million rows took 0.50 and 0.57 s with the first
version of the check, and 0.40 and 0.55 s without.

## Wrong guesses

- A tolerance for rounded terms on every row refused the powers of two: 1024 is within rounding of 1023. Unmarked rows of integers must now match exactly.
- The first score grew with the number of terms. For values of both signs that is no evidence, so it now grows with the value's size relative to the terms.
- The first version added 5 to 8 ms to a small batch. RE2 compiles the pattern for every call, which is slow with Unicode classes, and each of
  six edge rows had a comparison of its own.

## Details of version 0.5.0

These supplement [the manual](../docs/loading.md).

A delimited file is refused if a row looks like the total, subtotal or average of a spreadsheet. Its numbers are compared with the rows
above and below it. The less sets the row apart, the more digits must agree.

| Row | Refused if |
|---|---|
| A text has a word such as `Total`, `Subtotal`, `Sum` or `Average`, in about 25 languages, or is `All` | It has their sum or mean, or the sum without a pivot table's subtotals. The last row with numbers is also refused if the word is a whole field that does not repeat, and a field is empty that all unlabelled rows fill. |
| Only its numbers are filled, or one field is empty | It has their sum; in a header or footer, also their mean |
| The first row or one of the last five, without a date | It has the sum of all rows below or above it |

At least half of the rows of one kind must match, and a date or other numbers that do not match count against a row. So a carrier named Total and NULL keys are accepted. An unlabelled sum of two small numbers,
such as 10, 20 and 30, counts as data. The first 64 number columns and the first 8 others are examined.

### Total rows

A delimited file is refused if a row looks like the total, subtotal or average of a spreadsheet. Such a row has the sum or mean of the rows
above or below it, and something sets it apart: a word such as `Total` in one of about 25 languages, empty fields, or its position at
either end without a date. A carrier named Total and NULL keys are accepted. An unlabelled sum of two small numbers,
such as 10, 20 and 30, counts as data. The first 64 number columns and the first 8 others are examined.
