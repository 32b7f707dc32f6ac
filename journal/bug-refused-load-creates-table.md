# A refused load left its table

**Found by.** The independent test of clients.

**Symptom.** `load --create`, refused for `month=1` beside `month=01`, created the table.

**Cause.** The files were compared with each other only when their keys were looked up in the table.

**Fix.** They are also compared before the table is created.

**Test.** `test_load_that_is_refused_for_respelled_directories_creates_no_table`.
