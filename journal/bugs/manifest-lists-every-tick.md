# A shard's manifest grew with every tick

**Found by** a reading of the code for known bug 5.10.

**Symptom.** Without retention, it gained 16 bytes for each tick in which a table got rows: 0.7 MB a day at a tick every 2 s. A node
holds it in memory, and rewrites it at every checkpoint.

**Cause.** Any tick can bound a window or an `as_of`, so each segment's row counts per tick are needed, and the manifest had them.

**Fix.** A segment of over 128 ticks has them in its file, with a checksum. The manifest keeps the newest 127, and the first tick with the
sum of the others. Closing a tick and scanning a whole segment thus read nothing more.

On three real nodes, 200 earlier watermarks gave the right counts and sums over such segments, also after a restart. The store's tests, and those
of recovery, also passed with a limit of two ticks.

**Cost.** A scan that cuts such a segment or has tombstones reads the list. Older segments keep theirs in the manifest until they are merged.
If the list itself is damaged, `recover-shard` takes those rows for the first tick's when it compares copies.

**Tests.** `test_manifest_does_not_grow_with_the_ticks_of_a_segment`, the test after it, and the first one in `tests/store/test_shard_store.py`.

**Independent test.** On directories of 0.2.0 and 0.3.0, with segments of up to 1,474 ticks, no answer was wrong through merges, damaged lists,
a crash, backup and restore, `DELETE`, retention and `recover-shard`. Segments stay at version 1: their footer and columns are unchanged, and only
a manifest of version 3, which 0.3.0 refuses, refers to the list.
