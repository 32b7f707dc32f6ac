# Resetting the key limit left a table coarsened

**Found by** the independent tests, as a lead.

**Symptom.** A table that was coarsened under a low `max_table_key_count` stayed so after the setting returned to 0.

**Cause.** The controller compared the table's limit with the literal 0, not with the default that 0 stands for.

**Fix.** It compares with the default. That follows the memory of the controller's host, so it must be over 10% higher, or a failover
between similar hosts would retrain the table.

**Cost.** A controller on a clearly larger host retrains a coarsened table, and may coarsen it again.

**Test.** `test_table_with_too_many_keys_is_coarsened_until_the_limit_is_raised` in `tests/views/test_isolation.py`.
