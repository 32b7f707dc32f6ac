"""Timeouts and limits of the replication protocol. None of them affects safety.

Times are logical: a replica's clock advances by TIMER_INTERVAL_S per timer event. A paused or starved process
therefore does not conclude, when it resumes, that its peers were silent.
"""

TIMER_INTERVAL_S = 7 / 16  # Exact in binary, so that sums of it compare exactly. It sets the cost of an idle node.
HEARTBEAT_INTERVAL_S = 2 * TIMER_INTERVAL_S  # A busy or under-replicated shard has a heartbeat at every timer event.
RESPONSE_TIMEOUT_S = 4 * TIMER_INTERVAL_S  # A peer that is silent for longer is unresponsive.
ELECTION_TIMEOUT_S = 6 * TIMER_INTERVAL_S
# Replaces both timeouts, for as long, after a gateway has reported the primary as silent.
EARLY_ELECTION_TIMEOUT_S = HEARTBEAT_INTERVAL_S + TIMER_INTERVAL_S
# A follower that waits for a core expects its primary to wait too, so it polls later by this multiple of its delay.
SCHEDULING_DELAY_FACTOR, MAX_ELECTION_MARGIN_S = 8, 20.0
ELECTION_STAGGER_S = TIMER_INTERVAL_S  # Per rank in the target replica list, so that the preferred one polls first.
FIRST_ELECTION_STAGGER_S = 1.5  # The same for a new shard, whose replicas open at different times.
MAX_LAG_S = 1.5  # A replica that takes longer to fsync an entry is not caught up.
DISK_STALL_TIMEOUT_S = 3.0  # A primary whose fsync or store stalls for longer hands over to a caught-up follower.
REBALANCE_DELAY_S = 5.0  # How long the preferred replica stays caught up before it becomes the primary again.
SLOW_HANDOVER_DELAY_S = 3.5  # How long only the primary must be slow. Under a common cause, the others are by then.
VOTER_CHANGE_TIMEOUT_S = 3.0
REMOVAL_DELAY_S = 10.0  # How long a replica that is neither a voter nor a target keeps its data.

MAX_PAYLOAD_BYTES = 64 << 20
MAX_APPEND_BYTES = 4 << 20  # One entry may exceed it.
MAX_IN_FLIGHT_BYTES = 32 << 20  # Sent to one follower and not yet fsynced there.
MAX_BACKLOG_BYTES = 128 << 20  # Proposed, and not yet both applied and fsynced on the primary.
MAX_UNAPPLIED_BYTES = 1 << 30  # A follower whose store is this far behind stops taking entries.
MAX_RETAINED_ENTRY_COUNT = 100_000  # Checkpointed, and kept for a lagging replica.
SMALL_PAYLOAD_BYTES = 4096  # Exempt from MAX_BACKLOG_BYTES, so that ticks close under overload.
MIN_ANNOUNCED_PAYLOAD_BYTES = 1 << 20  # Followers learn of its commit at once, so that few bytes wait to be applied.
ENTRY_OVERHEAD_BYTES = 4096  # Charged per entry, so that the byte limits bound the entry count too.
