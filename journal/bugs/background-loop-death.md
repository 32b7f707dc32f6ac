# A background loop died unnoticed

**Found by** the independent review of the code, which had no trigger for it.

**Symptom.** With one injected exception, a gateway stopped storing rows or loading views, or a process stopped following the topology.

**Cause.** Nothing awaited the tasks of the dispatcher, the view cache, the controller link and the topology before shutdown.

**Fix.** They run in `restart_on_failure`, which logs the exception and starts the loop again after a second. Ending the process was
rejected: a failed cleanup of the model cache would stop a gateway that can still answer. A node already exits when the loop of its
coordinator copy fails.

**Cost.** A lasting failure is logged every second, and the status does not report it.

**Test.** `tests/views/test_background_loops.py`.
