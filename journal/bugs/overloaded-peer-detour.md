# Overloaded peers were taken for cut links, and inserts took 40 s

**Found by** the runs in [scale.md](../scale.md) (known bug 5.9). They were not repeated; the causes below were shown in one process.

**Symptoms.** Detours closed working connections to busy nodes, which failed their training tasks. Single inserts took 40 and 47 s.

**A cause of the false cuts.** After a relay had reached the peer, only the answer to one new probe within 0.5 s could clear the direct
link. A peer that answered the relay and the earlier direct calls, and then stalled again, counted as cut.

**Fix.** A link that has delivered bytes since it fell silent is not cut.

**Cost.** If a link delivers its last bytes during the search, its detour waits for the next search.

**A second cause.** A new connection needs up to three answers from the peer, and a relay's open one needs one, so a slow handshake
counted as a cut. Each step now counts as contact, and restarts the connection's timeout. That was first rejected, for fear that a link
which passes only handshakes would never get a detour. It gets one, since it falls silent after its last step.

**The slow inserts.** The wait for a decoding thread had no timeout, and now ends with 429 after 8 s. But the figures do not show that any
request outlasted a timeout: the benchmark times a batch across its retries, so two 503s at 20 s give 40 s, and one lost response gives 45 s.
A body may also take 120 s to arrive, and the run had 17,694 TCP timeouts. Which of these happened was not recorded. `EntryWindow` is no
cause, since 0.3.0 lacks it.

They were not reproduced on 100 local nodes (ten hosts, eight cores, batches of 2.5 MB, both placements), where no detour started either:

| Paused for 12 s | Producers | Batches | Slowest, with retries |
|---|---|---|---|
| One host's ten nodes | 64 | 2,869 | 3.0 s |
| One node of every host, which is not a tolerated fault | 24 | 1,019 | 12.3 s; 11 attempts got 503 |

**Tests.** `test_peer_that_stalls_again_after_answering_the_relay_gets_no_detour` and the test after it in `tests/rpc/test_detours.py`, and
`tests/store/test_decoding_queue.py`.
