# Forked workers got each other's answers

**Found by** the independent test of clients.

**Symptom.** A program ran one query, and then used its client in a `multiprocessing.Pool`. In one run, 36 of 80 queries returned
the answer to another query, without an error. An insert could likewise take another's acknowledgement.

**Cause.** The workers inherited the open connection, and each read whichever response came next.

**Fix.** The transport keeps one connection pool for each process id.

**Test.** `test_forked_process_has_its_own_connections` in `tests/client/test_client.py`.
