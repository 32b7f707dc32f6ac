# Rows outlived their retention after a lost manifest or a rebuild

**Found by** the independent tests of histories, of the core and of the operator's tools.

**Symptom.** After every copy of the manifest was lost, all earlier rows stayed for a whole further period, and an `as_of` covered 1 of its 1,001 rows. After
`rebuild-coordinator --accept-data-loss` from an old copy, expired rows came back in `complete` answers.

**Cause.** A model expires as a whole. The recovered manifest had one model for all rows, and after the rebuild one delta spanned everything since the old copy.
The recovered manifest also had no expiries, which is how a gateway knows that an `as_of` has lost rows.

**Fix.**

- The recovered manifest has a model for each eighth of the retention, divided by the ticks that a shorter retention would use. It is published only after the next
  tick has dropped what expired meanwhile. One expiry of unknown extent refuses every earlier `as_of`, if the table has ever dropped rows.
- A rebuild with data loss keeps the newest view that any node has. Its models may depend on lost records, but its retained ticks do not, so the reconciliation
  applies them like rows that a shard has dropped.
- The ticks after the old copy are recorded as lost. While a model has rows of those that may be overdue, the table's answers are `stale`.

**Rejected.** Dividing the lost ticks by age too. Their record of outages is lost, and a row that arrives during an outage has the stamp of its start, so it would be
[deleted early](retention-after-outage.md). Late and labelled is the smaller harm. Storing the expiries in the coordinator would answer more `as_of`
queries, but 0.5.0 would leave that key outdated after a rollback.

**Cost.** Those rows can be late by the age of the copy. The clock record and an expiry each have one more field, and there is one more key; 0.5.0 ignores all three.
A table that 0.5.0 has already recovered keeps its one model until that expires.

**Test.** `tests/views/test_retention_after_losses.py`.
