# Independent tests of the storage fixes

Each fix of [section 1](known-bugs.md) got inputs or faults that neither its original case nor its test uses. Every row ran on a real
cluster of separate processes, at 43fdf67 or, for 1.8, 1.19 and the directory of 0.3.0, a little later. Most ran once, on a loaded host.

| ID | New input or fault | Result |
|---|---|---|
| 1.1 | 22 tables of extreme values of nine types, as measure, key, time, dropped or all-NULL key, through `OPTIMIZE`, `DELETE`, a kill and a backup | Held |
| 1.1 | A directory on which 0.3.0 crashed with other integers, a deletion and an added column | Opened whole, and knew its key |
| 1.2 | The deletions of 1.4 and 1.5, then 150 s for the purge and a kill of all nodes | Held |
| 1.3 | `RENAME TO` onto a name being freed, a re-created column, and an upload that spans rename, create and drop | Held |
| 1.4 | 42 deletions with asyncpg parameters, against PostgreSQL 15 | Same rows, or refused |
| 1.5 | About 260 conditions and statements, against PostgreSQL 15 | **Partly open:** [seven spellings](bugs/deletion-after-rejected-session-command.md) and two documented differences (overflow, an alias in `HAVING`) delete where PostgreSQL fails |
| 1.6 | About 50 sequences of session commands, against PostgreSQL 15 | **Broke;** [fixed](bugs/deletion-after-rejected-session-command.md) |
| 1.7 | 12 rows of 16 MB in 255 columns, among 20,000 empty rows | Held |
| 1.8 | 152 MiB on logs of 2.5 MB/s, with the gateway and a node killed during the first attempt | Stored once, after two 503s |
| 1.9 | Two hosts: a gateway 400 days ahead, all clocks behind, the survivors of a failover ahead, steps of 2 s, oscillation | No row expired |
| 1.10 | Displaced disks return while the source of a recovery restarts. An only copy gets an earlier manifest, or loses its manifest, marker or log. | No segment was deleted; the only copy refused to answer |
| 1.11 | A paused node is replaced twice, by an empty directory and a copy, and all three resume without etcd | None of 3,750 rows lost |
| 1.12 | 12 s of flipped bits, short reads, ESTALE and EIO; wrong or failed reads of four kinds of file during a start | **Broke** under EIO; [fixed](bugs/two-stores-discarded-at-once.md). Misread markers on all nodes stay **open**. |
| 1.13 | An only copy's segment is absent for 3 s; its last rows in the log are flipped; its store is emptied | No acknowledgement while absent, then resumed; no answer in the other two |
| 1.14 | 6,281 sends of permanent and ordinary keys beside overlapping `TRUNCATE` and `DELETE`, with a retention | No row twice |
| 1.15 | The outage of 26.5 hours, with the gateway killed, an added column, a kill of all nodes and two retries at once | 64 batches stored once |
| 1.16 | Retries of finished batches after seven sequences of dropped, added and renamed columns; an insert cut by a rename | No row twice. After a rename the unchanged retry is refused; with the new name it completed the cut insert. |
| 1.17 | Two texts of 64 KB in 4,000,000 rows, as placement key, group column and condition; 30 such columns | Held, under 2.3 GB a process |
| 1.18 | A slow `LIKE`, the controller killed during it, and a second `DELETE` behind it | Both completed, with correct counts |
| 1.19 | 2.4 GB of distinct two-byte texts of 60 KB, among NULLs | `OPTIMIZE` and `DELETE` completed |
| 1.20 | Flipped entries on both running nodes, a zeroed range, and a removed log file, while a follower catches up | No row lost. Without its file the node exits, and recovers at a restart. |
| 1.21 | A retention of 64 s, set during a regrouping, a `DELETE` and an `OPTIMIZE` | Rows left after 64 to 71 s |
| 1.22 | 12 overlapping deletions on two gateways, some with subqueries, in three rounds | The counts added up exactly |
| 2476212 | 480 keyed batches under slow syncs on two nodes, a lossy recovery, a backup, a restore and all retries | No row twice, and no incomplete batch acknowledged. The skew itself was not measured. |
| 49becf3 | The first and last dates in arrays and casts; 205 savepoints; `set_config` and `RESET ALL` in a savepoint | Held |

No input made a merge, purge or training job fail, so the isolation of such a failure was only read in the code.
