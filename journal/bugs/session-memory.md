# PostgreSQL sessions and time zone names held gigabytes

**Found by** the independent test of access (known bug 5.5).

**Symptom.** Two sessions that bound arrays of a million timestamps held 3.4 GiB and blocked the event loop. Requests
with distinct zone names of 2 MB each left them in memory.

**Causes.** Bind expanded every element to a cast, on the event loop, and nothing counted the result. A POSIX zone's
label could have any length, and was a cache key.

**Fix.** Expansion stops at the 2 MiB that a statement's parameters may have, and long messages are split and expanded
in the thread for long statements. Prepared statements and portals are charged in bytes, by user, against 512 MiB a
gateway. A label has at most 64 characters.

**Cost.** The new limit.

**Tests.** `test_parameters_and_prepared_statements_count_against_the_gateway` and the next test in
`tests/postgres/test_wire_format.py`, and `test_bad_command_is_refused` in `tests/postgres/test_session.py`.
