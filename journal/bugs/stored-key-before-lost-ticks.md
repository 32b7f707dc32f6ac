# A backup omitted a key whose pieces preceded the lost ticks of its home

**Found by** reading the code. An in-process test reproduced it; no run on a real cluster did.

**Symptom.** A batch's home shard had closed a tick that the shards of its pieces had not, and a recovery then lost its record.
After a backup and restore, the retry was accepted as a new batch.

**Cause.** A backup exports a stored key only if its tick is in a lost range. That was the tick of the piece, which preceded the range.

**Fix.** The last tick of a stored key is at least the piece's lease tick, which the home shard issues together with the record.

**Cost.** A batch within the skew between shards of a lost range's start can be refused although it is intact.

**Test.** `test_backup_keeps_the_key_of_pieces_whose_ticks_precede_the_lost_ticks_of_their_home` in
`tests/backup/test_recovered_shards_in_backups.py`.
