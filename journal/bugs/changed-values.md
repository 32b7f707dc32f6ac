# Loading changed values without a notice

**Found by.** The independent tests of connectors and of clients.

**Symptom.** `"1,789"` in JSON became 1789 under `--decimal comma`, `--null -999` missed typed numbers, `20270113`
became a day of 1970, `12.000` became 12, a pandas period became 684, a quoted CRLF lost its LF, padded CSV kept its
escapes, a quoted `"NA"` became NULL, and an Avro float gained digits. In `insert`, Python objects took the type of the
first one, and dates after 2037 lacked summer time.

**Cause.** Four kinds. Options were applied in the CSV path only. An assumption about one column, or a directory name,
was recorded as evidence for all. Padding and markers were handled after parsing, when quotes are gone. And library
conversions were trusted: Arrow's inference from objects, its time zones, its CSV blocks (apache/arrow#51368), and
fastavro's floats.

**Fix.** Strings follow one set of rules in every format, and markers are compared by value. JSON numbers, directory
names and Kafka records have their own notation, and each date separator its own order. Python's CSV parser takes the
files that Arrow would misread. `client/conversion.py` converts Python objects, and the project's own time zone code
gives local dates.

**Cost.** `"1,234"` in a JSON, Parquet or Arrow string needs `--decimal` unless another string decides. A CSV with
quotes is read once more. Padded files with quotes, and files with a quoted CRLF across an 8 MiB boundary, take the
slower parser.
Decoding 500,000 rows of four columns on a busy machine took, in CPU milliseconds before and after (three runs each):
CSV 61 to 109 and 70 to 104, Parquet 11 to 16 and 11 to 19, NDJSON 284 to 327 and 321 to 480.

**Test.** `tests/loading/test_unchanged_values.py`; `test_inserted_objects_are_unchanged_or_refused` in
`tests/client/test_client.py`; `test_avro_floats_and_bytes_are_read_as_in_parquet` and the test after it in
`tests/client/test_consume.py`.

A later independent test on a real cluster loaded Parquet strings `2,125` and `1.234,567` and the JSON number 1.789
under `--decimal comma`, with typed markers under `--null -1`: every value was right.
