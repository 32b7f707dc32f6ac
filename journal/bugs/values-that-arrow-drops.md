# A pandas index became NULL, and NumPy times moved to 1975

**Found by** the second independent test of clients.

| Symptom | Cause | Fix |
|---|---|---|
| A named index of consecutive ids was stored as NULL, from a partitioned dataset or an Arrow table. | pandas keeps it only as a range in the metadata. A range of another length than the file's was ignored, and so was that of every Arrow table. | Such an input is refused if the table has the column, and otherwise gets a notice. |
| `datetime64[10s]` was stored in 1975. | Arrow ignores the multiplier. | NumPy converts it to its base unit first. |
| A table with an empty slice among its batches was refused. | Arrow writes an invalid message for it. | Empty batches are not written. |

Expanding the range of an Arrow table was rejected: the metadata survives `sort_by`, so the ids could go to other rows.

**Tests.** `tests/client/test_unusual_frames.py`.
