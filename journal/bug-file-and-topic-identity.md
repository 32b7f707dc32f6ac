# Four cases in which a file or topic is not told from another (open)

**Found by.** The work on the loading fixes (the first three), and its independent test.

| Symptom | Cause | What a fix needs |
|---|---|---|
| A file that 0.2.0 loaded from another path, or over 24 hours ago, is stored again | Its keys hash the path, and their records expire | Information that 0.2.0 did not keep |
| Two concurrent first loads with different partition options both store a file | Their keys differ, and a lookup reserves nothing | An atomic reservation of the choice for the contents |
| A re-created topic with old timestamps goes unnoticed if the record before the position is unknown | Only offsets and timestamps are compared | The topic's id in the position |
| A new file is refused if a file with the same bytes and a NULL partition value is stored | A NULL value and an ignored directory give the same key | A record of the choice beside the released keys |

**Fix.** None was attempted. In the last case, a command that names both files stores the new one.

**Test.** The tests marked `xfail` in `tests/client/test_commands.py` and `tests/client/test_consume.py`.
