"""When a gateway starts the next round of one message per shard. journal/ingest-throughput.md has the measurements.

A message costs three log writes and about eight RPC messages whatever its size, so waiting for more batches saves
CPU. Waiting is useless once every producer is blocked on an acknowledgement, so a round waits only for as many batches
as were recently in progress at once. A single producer never waits.
"""

DELAY_PER_MESSAGE_S = 0.008
MAX_DELAY_S = 0.25
FULL_MESSAGE_BYTES = 512 << 10  # At this size, a message's fixed cost is small.
MAX_ROUND_BYTES = 16 << 20
# Past this many messages, both limits grow in proportion, so that a gateway's message rate stays bounded; see
# journal/scale.md.
_REFERENCE_MESSAGE_COUNT = 250
_MAX_SCALE = 4
# After a round of this size, the next may wait longer: at such rates, messages are a third of the nodes' CPU time.
# Its size limit stays, so that the rounds of producers without a rate limit overlap. See journal/node-cpu.md.
MIN_BULK_ROUND_BYTES, BULK_FACTOR = 8 << 20, 2


class RoundPacer:
    def __init__(self) -> None:
        self.deadline_s = 0.0  # The next round starts by then, or at once if its first chunk arrives later.
        self.delay_s = 0.0
        self.max_round_bytes = MAX_ROUND_BYTES
        self._expected_chunk_count = 1
        self._peak_batch_count = 1
        self._full_round_bytes = 0

    def observe_concurrency(self, batch_count: int) -> None:
        self._peak_batch_count = max(self._peak_batch_count, batch_count)

    def is_round_full(self, chunk_count: int, size_bytes: int) -> bool:
        return chunk_count >= self._expected_chunk_count or size_bytes >= self._full_round_bytes

    def record_round(self, start_s: float, chunk_count: int, size_bytes: int, message_count: int) -> None:
        is_full = self.is_round_full(chunk_count, size_bytes)
        self._expected_chunk_count = self._peak_batch_count if is_full else chunk_count
        self._peak_batch_count = 1
        factor = BULK_FACTOR if size_bytes >= MIN_BULK_ROUND_BYTES else 1
        scale = min(max(message_count / _REFERENCE_MESSAGE_COUNT, 1), _MAX_SCALE)
        self.max_round_bytes = int(scale * MAX_ROUND_BYTES)
        self._full_round_bytes = min(message_count * FULL_MESSAGE_BYTES, self.max_round_bytes)
        self.delay_s = min(factor * message_count * DELAY_PER_MESSAGE_S, max(scale, factor) * MAX_DELAY_S)
        self.deadline_s = start_s + self.delay_s
