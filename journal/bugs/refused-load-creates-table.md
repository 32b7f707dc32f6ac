# A refused load left its table

**Found by.** The independent test of clients.

**Symptom.** `load --create`, refused for `month=1` beside `month=01`, created the table.

**Cause.** The files were compared with each other only when their keys were looked up in the table.

**Fix.** They are also compared before the table is created.

**Test.** `test_load_that_is_refused_for_respelled_directories_creates_no_table`.

The independent test of this fix left an empty table with `load --local --create` through a gateway of another host.
`load` now asks the gateway first, through `GET /v1/local-load`:
`test_local_load_through_a_gateway_of_another_host_creates_no_table`.
