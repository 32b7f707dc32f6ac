# `ADD COLUMN` stopped a restarted consumer

**Found by.** The independent test of clients and connectors.

**Symptom.** A consumer with `--ignore-unknown-fields` was killed, and a skipped field became a column. Every start failed with `the batch from offset N may be partly stored`.

**Cause.** The reserved batch was repeated with the current columns, so it had other rows under the same key.

**Fix.** If a begun batch does not fit, the consumer tries the layouts that `load` tries, and those without the newest 1 to 32 columns. A wrong layout conflicts before it stores a
row. The layouts of `load` alone did not suffice: its inputs cannot have had a column before the table did.

**Cost.** A batch that fits no layout is decoded once for each before the error.

**Tests.** `test_stored_batch_is_repeated_with_its_own_columns` in `tests/client/test_consume.py`.
