# Four cases in which a file or topic was not told from another

**Found by.** The work on the loading fixes (the first three), and its independent test.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| A file that 0.2.0 loaded from another path, or over 24 hours ago, was stored again | Its keys hash the path, and expire | A table whose first routing map has no tick was written by 0.2.0. `load` searches such a table for eight rows of each new file, and refuses on a match. Backups keep the mark. | One exact scan and one more read per new file, and `SELECT`, on those tables only |
| Two concurrent first loads with different partition options both stored a file | Their keys differ, and a lookup reserves nothing | Before its first row, a load stores an empty batch for each superset of its choice, with the choice as the fingerprint. Choices that exclude each other meet in their union. | One request per partitioned file, doubled by each ignored directory |
| A re-created topic with old timestamps went unnoticed | Only offsets and timestamps were compared | The position has the topic's id. It is compared at each assignment, and between fetching and storing. | Two metadata requests a round |
| A new file was refused if a file with its bytes and a NULL partition value was stored | NULL and an ignored directory give the same key | An empty batch records each NULL value | One request per NULL value |

Empty batches were chosen over coordinator records because `TRUNCATE` and backups already treat them like the file's own keys.
The earlier attempt at topic ids failed because librdkafka's mock cluster names a controller that does not exist; the tests now set one.
Neither Debian nor conda-forge has a broker, so no real one was tested.

**What cannot be known.** Once 0.2.0's records have expired, a table into which it loaded a file equals one into which the same
rows were inserted otherwise. The first must skip the file and the second must store it, so only a refusal is right. The mark is absent
if 0.3.0 backed the table up and it was restored from there, or if 0.3.0 retired its first map. Such a table equals one that 0.3.0
created, where equal rows in new files are promised to be stored. A `--load-id` is the user's statement that a file is to be stored.
A NULL partition that 0.3.0 loaded has no record either, so that refusal stays, and says to name both files in one command.

**Test.** The tests of moved files, concurrent loads and NULL partitions in `tests/client/test_commands.py`;
`test_recreated_topic_with_old_timestamps_is_refused` in `tests/client/test_consume.py`.

The independent test of clients reran 28 kinds of files after 0.3.0 without a duplicate, and found
[an exit at a broker's restart](consume-exits-at-broker-restart.md) and [further repeated files](files-stored-again.md).
