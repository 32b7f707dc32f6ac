# `load` stored rows again in three more cases

**Found by.** The independent test of clients.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| `load t out/*` stored Spark's `_temporary` beside the committed files, and an empty part refused the command | The shell's matches counted as chosen by the user | Among several paths, these are skipped and printed. Other names with `_` stay, as users may have typed them. | A path below `_temporary` must be loaded alone |
| A file was stored again after `month=01` became `month=1`, or after a column and its directories were renamed | Its key hashes the directories' text | An empty batch reserves the contents with the converted values, in column order. Another spelling conflicts before any new file is stored. | One more request per partitioned file. Equal bytes below `a=1` and `b=1` need a `--load-id`, since clients see no stable column id. |
| A file of 0.2.0 was stored again if each sampled row had a quoted NULL marker or bytes that are not text | The search compared today's reading of those values | It omits values whose reading has changed. A sampled row without compared values no longer matches every table. | Slightly more files match |

**Open.** Version 0.3.0 made no reservation, and its keys are hashes. `load` therefore also looks up the keys that the file has with its integer
partition values padded to one to five digits, and its dates with and without hyphens, at up to nine more hashes and lookups per file. Other spellings, such as a fraction's, cannot
all be enumerated, and are still stored again. `test_partition_value_that_version_0_3_loaded_is_known` has both cases.

**Test.** `test_glob_that_the_shell_expanded_skips_uncommitted_and_empty_files` in `tests/loading/test_paths.py`, and the tests from
`test_file_that_version_0_2_read_differently_is_not_stored_again` on, in `tests/client/test_commands.py`.

**Independent test of padded partitions.** `load` refused `month=1` after `month=01`, and stored the same file under other values.
