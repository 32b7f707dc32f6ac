# `insert` stored a mapping's keys, and `load` changed further values

**Found by.** The independent test of clients.

| Symptom | Cause | Fix |
|---|---|---|
| `insert(t, frame.to_dict())` stored the row labels, and `{"x": "abc"}` three rows | Arrow iterates any column | Mappings, strings and bytes are refused |
| A deque or a categorical of dates and times lost the times | Only lists, tuples and object arrays were checked | Every untyped iterable is, and categories of objects |
| NumPy strings ended at a NUL, a `float16` beside an integer lost its fraction, and a set's order changed between processes | Arrow's conversions, and hash order | They become objects, a `float32` and a sorted list |
| The repeated header `Cost ($),Lane` below `lane,cost` became a row, and the later rows were swapped | Only a few separators were ignored | With two or more names, all ASCII punctuation is, and `€£¥°` |
| `--create --column-type zip=TEXT` stored `00501` as 501 | The option was ignored if the table existed | Another type is refused |
| A lone record of 252901100000 ms, in 1978, was refused as a compact time of 2529 | The years of sentinel dates also applied to 12 digits | With a time of day, only 1899 to 2099, 1753, 2999 and 9999 count |

**Cost.** NumPy's fixed-width strings are converted through Python objects.

**Test.** `test_inserted_objects_are_unchanged_or_refused`, `test_repeated_header_with_other_symbols_is_refused`,
`test_column_type_must_agree_with_an_existing_table` and `test_unix_time_of_1978_is_not_a_compact_time_of_2529`.
