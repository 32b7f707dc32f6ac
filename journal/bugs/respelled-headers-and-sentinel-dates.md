# `load` stored headers as rows and dates as Unix times

**Found by.** A review of the loading fixes.

| Symptom | Cause | Fix |
|---|---|---|
| A repeated header in another case became a row. In another order, the rows below it also went into the wrong columns. | Only the same bytes counted as a header | Names match in any case and with any separators. Another order is refused, also under `--repeated-headers skip`. |
| Under `--epoch-unit`, `99991231` became a time in 1970, and one such value or a `0` made a timestamp column of `20270113` Unix times | Only a column wholly of the years 1900 to 2099 was taken for dates | The years 1700 to 2999 and 9999 count, a majority decides, and 0, -1 and all nines have no vote |
| `--encoding` was ignored for Parquet, whose binary values then became hexadecimal | Only text formats are transcoded | It is refused |
| A padded CSV file with a quoted, excluded value over 128 KiB was refused | The default limit of Python's parser | Its limit is that of a line |

A dotted date no longer decided the order of another column's dates when this was tried;
`test_date_order_is_decided_by_any_column_with_the_same_separator` covers it.

**Cost.** A file with such a header row needs `--repeated-headers`.

**Test.** `test_value_is_exact_or_refused` and the last three tests in `tests/loading/test_unchanged_values.py`.

The independent test of clients found headers with other symbols, and Unix times that the added years refused: see
[its report](insert-iterates-any-column.md).
