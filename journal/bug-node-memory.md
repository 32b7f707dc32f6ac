# A node can exceed its memory

**Found by** a reading of this journal and of the code (known bug 5.10).

**Symptoms.** Under systemd's `MemoryMax`, mergers sized their work for the whole host. On a large host, 14M rows with
four group columns of 2.5M values took 4.0 GB.

**Cause of the first.** Only the root cgroup's limit was read, which is the process's own only in a container.

**Fix.** The smallest limit of the process's cgroup and its ancestors applies.

**Still open.** Urgent training tasks skip the memory slot, so they can run beside a large report. That has not been
reproduced as a crash; `tests/views/test_training_memory.py` shows it as an expected failure. With the slot, they would
wait for long jobs while deltas pile up. The table with four group columns is not fixed either, nor is a peak of 3.7 GB,
probably in training, for 6M rows with 150 added columns.

**Cost.** None.

**Test.** `tests/controller/test_host_memory.py`.
