# The keys of many tables could exhaust a gateway

**Found by** a reading of the caveats (X49).

**Symptom.** Each table could have 8 million keys, whatever `model_budget_bytes` said. Eight tables of 1.25M keys left a gateway with
640 MiB of anonymous memory, beside the mapped files.

**Cause.** A window lists every key even past its byte limit, and only one table's keys had a limit.

**Fix.** When the keys alone exceed the budget, the controller omits the group columns with the most values, as the limit of one table
does. At a fixed 400 bytes a key and a budget of 1 GB, six of those eight tables were coarsened, and the gateway ended at 374 MiB. Its peak fell only from 1,645 to
1,450, since the load of 8 s was over before the new models were built. One run each.

An equal share per table was rejected: all tables above it would lose their columns at once, find the budget empty and regain them.
So one table is restored at a time, only while no model is being rebuilt, and only if its keys fit after growing with its rows. Otherwise a
table of identifiers could return with many times the keys that it had.

**Cost.** A table can be coarsened because others grew, as its windows could already be shrunk. No training state causes that, so R17 holds.
A table whose keys have stopped growing stays coarsened for longer than needed; raising `max_table_key_count` restores it. A key counts
as at most 400 bytes, which long keys in many windows exceed.

**Tests.** The four after `test_table_with_too_many_keys_is_coarsened_until_the_limit_is_raised` in `tests/views/test_isolation.py`.

**Independent test.** The fixed 400 bytes refused queries needlessly, against R17 and R19. Under a budget of 500 MB, an idle table of 700,000
lanes lost `GROUP BY lane` when two others got 450,000 each, although 0.3.0 answered from 66 MB of models. A key now counts as 64 bytes
plus its measured share of the windows' excess over their limits. The same table keeps its column, loses it under 100 MB, and regains it
when the budget is raised. At the default budget, no table is affected below 80 million keys.

A table that had grown from 0.7M to 10.7M rows with the same lanes did not regain them under the default budget. That is still open, with an
expected failure: an omitted column has no sketch, and rebuilding a column of identifiers unasked could exhaust a node.
