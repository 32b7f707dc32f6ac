# `cluster status` said Healthy while the watermark was frozen

**Found by** the independent test of the operator's tools.

**Cause.** The command checked nodes, replicas and the published manifest, but not whether a controller still published views.

**Fix.** It reports `stalled_watermark` if there is no view, or if the watermark is over 30 s from its own clock and no other follows within 8 s,
which is more than the longest interval between ticks. A wrong clock thus causes no false alarm.

**Cost.** The command takes 8 s in that state, and up to 6 s on a host with a wrong clock.

**Test.** `test_cluster_is_unhealthy_while_its_watermark_stalls` in `tests/views/test_safe_stop.py`.

The independent test saw the problem with all nodes stopped, and none for an idle cluster from a host whose clock was an hour off.
