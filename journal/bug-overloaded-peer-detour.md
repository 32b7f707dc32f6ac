# Overloaded peers were taken for cut links, and inserts took 40 s

**Found by** the runs in [scale.md](scale.md) (known bug 5.9). They were not repeated; the causes below were shown in one process.

**Symptoms.** Detours closed working connections to busy nodes, which failed their training tasks. Single inserts took 40 and 47 s.

**A cause of the false cuts.** After a relay had reached the peer, only the answer to one new probe within 0.5 s could clear the direct
link. A peer that answered the relay and the earlier direct calls, and then stalled again, counted as cut.

**Fix.** A link that has delivered bytes since it fell silent is not cut.

**Cost.** If a link delivers its last bytes during the search, its detour waits for the next search.

**Still open.** A new connection needs several round trips, and a relay's open one needs one, so a slow handshake counts as a cut.
Counting handshake bytes was rejected: a link that passes only those would never get a detour.

The 8 s of queue and the 20 s to store a batch omit two steps between them: receiving the body, which may take 120 s, and waiting for a
decoding thread, which has no timeout. The run's 17,694 TCP timeouts suggest the first, but do not prove it.

**Tests.** `test_peer_that_stalls_again_after_answering_the_relay_gets_no_detour` in `tests/rpc/test_detours.py`. Its handshake case and
`tests/store/test_decoding_queue.py` are expected failures.
