# The fix of changed values left some, and added one

**Found by.** The independent test of the loading fixes, by comparing inputs under 0.3.0 and the new code.

| Symptom | Cause | Fix |
|---|---|---|
| `insert` stored `[("a", "b")]` as `{"a":"b"}`, and refused other tuples of strings and masked arrays (regressions) | Tuples reached code that reads them as the entries of an Arrow map; NumPy's masked value is an array | Sequences become lists, and masked values NULL |
| Times of 1880 in two zones were refused (regression) | They are sent as text, and their offsets have seconds | The parser reads such offsets |
| `rate=1,5/` under `--decimal comma` was refused (regression) | Directory names ignored the option | It applies to a name with a comma |
| `2027011310` and `202701` became times of 1970 under `--epoch-unit ms` | Only eight digits counted as a date | A column of only such values is refused |
| `-999.0` became a time of 1969 under `--null -999` | Time columns compared the marker as text | They compare numbers by value |
| A repeated header with a trailing space became a row | Names are trimmed, and values were not | Both are trimmed for the comparison |
| `--exclude-column id` dropped `ID` from the JSON records without `id` | Each record decided alone | `load` refuses a name that is both kept and excluded |
| `--empty-rows skip` and `--header-line` were ignored for JSON and Parquet | Only the CSV reader has them | `load` refuses them if no file is CSV |

**Cost.** Not measured. Ten digits under `--epoch-unit s` stay a Unix time, because they are one of 2030 to 2036.

**Test.** `tests/loading/test_unchanged_values.py`, `tests/loading/test_paths.py`, and
`test_inserted_objects_are_unchanged_or_refused` in `tests/client/test_client.py`.

The independent test of clients found [further Python columns](insert-iterates-any-column.md) whose values changed.
