# A repeated `INSERT` was stored twice, or not at all

**Found by** the independent test of clients (known bug 1.3). The test of the core found the third case too.

| Symptom | Cause | Fix |
|---|---|---|
| JDBC's repeat on a new connection stored its row twice. | The statement was identified by its text with typed literals, and the driver describes a statement from its fifth execution on. | The identity is the text with its placeholders, and the text of each value, without its type or format. |
| Repeats of pipelined statements stored rows twice. | Output was flushed only when no input was left, so successes waited behind later statements. | The session flushes after each commit of rows and each other change. |
| An `INSERT` was acknowledged and stored nothing. | It resumed an interrupted one whose rows had expired. | The attempt's record has its first tick. A repeat is refused once if retention has passed it. |

**Compatibility.** Until `finalize-upgrade`, gateways identify a statement with parameters as 0.5.0 does, so that a repeat after a
gateway's upgrade finds its record. 0.5.0 ignores the record's new field.

**Cost.** One SHA-256 of an `INSERT`'s parameters.

**Tests.** In `tests/gateway/test_repeated_statements.py`: `test_described_statement_resumes_an_attempt_without_parameter_types`,
`test_success_is_sent_before_the_next_statement_of_a_pipeline_runs` and `test_repeat_of_an_insert_whose_rows_may_have_expired_is_refused`.
