# Loads, backups and restores that could not finish

**Found by.** Reviews of the loading and backup fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restore that was killed between two renames refused its rerun after a `DELETE` from the finished table | A changed copy always counted as another table | It counts as finished while a table of the same backup is unfinished. Users are restored before the renames. | `test_a_restore_resumes_after_a_deletion_from_a_table_that_it_has_finished` |
| The backup of an idle cluster of one node failed for 230 s, in a rerun of the known bugs' scripts | The node waited 5 s for the next tick, but an idle cluster issues one every 6 s | The command waits for that tick first | `test_a_backup_does_not_need_a_tick_within_the_timeout_of_a_replica` |
| Three S3 errors in a row, about 3 s, ended a command | The SDK's default | Ten retries over 26 s, which is also how long a wrong endpoint now takes to fail | `test_transient_s3_errors_are_retried` |
| A batch that 0.3.0 left unfinished was refused if its repeated texts exceed 1 GiB | All chunks were encoded at once | Such a retry is cut without the limit, and sent 256 MiB at a time. Each attempt sends only what is missing. | `test_format_2_record_of_a_batch_over_the_limit_is_completed` |
| `load` blamed the contents of a file whose name is not UTF-8, and stored `city=K%F6ln` with a replacement character | The name was passed as text; `unquote` replaces bytes | The name is passed as bytes, and such a partition value is refused | `test_path_need_not_be_utf_8_except_in_a_partition_value` |

Two leads were no bugs. `backup` and `restore` ignore other files with such names, and refuse such a destination with its cause.
`capture_state` reads all stream positions in one request, as every gateway does for its metrics: a table has at most 4,096, about 1 MB (computed).
