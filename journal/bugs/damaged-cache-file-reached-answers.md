# A damaged file in a gateway's cache gave wrong answers with zero width

**Found by** the independent test of storage, and the review of the code.

**Symptoms.** After one flipped bit in a mapped run file, a sum was 34% too high, with zero width. A truncated file ended the gateway
with SIGBUS. A file with zeroed pages and a time after the process's start was served, and `GROUP BY` returned no rows.

**Cause.** A file was verified only if it was older than the process, and only once. Queries then read a mapping of it, which follows
the file: the kernel may evict a page and read it again, and any write shows at once.

**Fix.** No query reads a file. The first process that needs one copies it into anonymous shared memory (`memfd_create`) and verifies the
copy. The others open that through `/proc` (`gateway/runs/shared_copies.py`). They find it by a lock that each user holds on the file,
whose offset encodes its process id and descriptor. So no process is the owner, and the copy ends with its last user. The description of a run,
which the planner reads without the rest, has a checksum of its own. Downloaded model files already had one that is verified on a private copy.

| Option | Verdict |
|---|---|
| Verify each mapping, and again periodically | Answers are wrong until the next pass, and a truncation still ends the process. |
| `mlock` | It needs a raised limit, and stops no write. |
| A private copy in each process | 16 times the memory. |
| Files in `/dev/shm` | Containers have 64 MB there by default, and the files outlive their users. |
| Shared memory with small pages | 5M scattered reads of 1 GiB took 104 ms, against 45 ms from a file. Most kernels give shared memory no huge pages by default. |
| **Shared memory, aligned, with `MADV_COLLAPSE`** | 45 ms. It needs Linux 6.1, and otherwise has small pages. |

**Cost.** Measured once, on four busy cores: the first process of a host takes 1.7 s for each GiB, of which the checksum is 0.04 s. Each other process
takes 3 ms. A restart of all processes pays that again. Each run takes two descriptors instead of one.

The kernel can no longer evict the models, so a host with less memory than its models needs swap or a lower `model_budget_bytes`. Processes
that cannot see each other in `/proc` keep separate copies.

**Tests.** `tests/gateway/test_damaged_cache.py`, and `test_restart_reuses_only_intact_runs`.
