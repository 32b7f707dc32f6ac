import contextlib
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from draftmark.rpc.frames import (
    FRAGMENT_BYTES,
    HEADER,
    MAX_HANDSHAKE_BYTES,
    MAX_INTERLEAVED_MESSAGES,
    PROTOCOL_VERSION,
    FrameDecoder,
    FrameKind,
    Message,
    ProtocolError,
    SendQueue,
)


def decode_stream(stream, seed=0, max_message_bytes=4 << 20):
    """Feed `stream` to a decoder in reads of random sizes, and return the messages."""
    generator, messages = random.Random(seed), []
    decoder = FrameDecoder(messages.append)
    decoder.max_message_bytes = max_message_bytes
    position = 0
    while position < len(stream):
        buffer = decoder.get_buffer()
        assert len(buffer) > 0
        count = min(len(buffer), len(stream) - position, generator.choice([1, 7, 100, 1 << 20]))
        buffer[:count] = stream[position : position + count]
        position += count
        decoder.consume_bytes(count)
    return messages


def drain_queue(queue):
    frames = []
    while queue.size_bytes:
        frames += queue.take_frame()
    return b"".join(frames)


@pytest.mark.parametrize("seed", range(5))
def test_interleaved_messages_arrive_intact_and_one_way_messages_in_order(seed):
    generator, queue, bodies, stream = random.Random(seed), SendQueue(), {}, b""
    for message_id in range(60):
        size = generator.choice([0, 1, 500, FRAGMENT_BYTES, FRAGMENT_BYTES + 1, 3 * FRAGMENT_BYTES])
        bodies[message_id] = generator.randbytes(size)
        kind = generator.choice([FrameKind.REQUEST, FrameKind.ONE_WAY])
        queue.add_message(Message(kind, generator.randrange(2), message_id, memoryview(bodies[message_id])))
        if generator.random() < 0.5:
            stream += b"".join(queue.take_frame())
    messages = decode_stream(stream + drain_queue(queue), seed)
    assert {message.message_id: bytes(message.body) for message in messages} == bodies
    for method_id in range(2):
        ids = [m.message_id for m in messages if m.kind == FrameKind.ONE_WAY and m.method_id == method_id]
        assert ids == sorted(ids)


def test_small_message_overtakes_a_large_one():
    queue = SendQueue()
    queue.add_message(Message(FrameKind.REQUEST, 0, 1, memoryview(bytes(10 * FRAGMENT_BYTES))))
    first_frame = b"".join(queue.take_frame())
    queue.add_message(Message(FrameKind.REQUEST, 0, 2, memoryview(b"small")))
    assert [message.message_id for message in decode_stream(first_frame + b"".join(queue.take_frame()))] == [2]


def test_only_an_unsent_request_is_discarded():
    queue = SendQueue()
    queue.add_message(Message(FrameKind.REQUEST, 0, 1, memoryview(bytes(2 * FRAGMENT_BYTES))))
    first_frame = b"".join(queue.take_frame())
    queue.add_message(Message(FrameKind.REQUEST, 0, 2, memoryview(bytes(2 * FRAGMENT_BYTES))))
    queue.add_message(Message(FrameKind.REQUEST, 0, 3, memoryview(b"small")))
    for message_id in (1, 2, 3):
        queue.discard_request(message_id)
    assert [message.message_id for message in decode_stream(first_frame + drain_queue(queue))] == [1]


@pytest.mark.parametrize(
    ("stream", "cause"),
    [
        (HEADER.pack(PROTOCOL_VERSION + 1, 1, 0, 0, 0, 0), "protocol version"),
        (HEADER.pack(PROTOCOL_VERSION, 1, 0, 0, MAX_HANDSHAKE_BYTES + 1, 0), "exceeds the limit"),
        (HEADER.pack(PROTOCOL_VERSION, 1, 0, 0, 4, 5), "fragment ends"),
        (
            b"".join(HEADER.pack(PROTOCOL_VERSION, 1, 0, key, 4, 0) for key in range(MAX_INTERLEAVED_MESSAGES + 2)),
            "incomplete",
        ),
    ],
)
def test_invalid_frame_is_refused(stream, cause):
    with pytest.raises(ProtocolError, match=cause):
        decode_stream(stream, max_message_bytes=MAX_HANDSHAKE_BYTES)


HEADERS = st.builds(
    HEADER.pack, st.just(PROTOCOL_VERSION), *[st.integers(0, 9)] * 3, st.integers(0, 80), st.integers(0, 80)
)


@settings(max_examples=300, derandomize=True, deadline=None)
@given(st.lists(HEADERS | st.binary(max_size=80)))
def test_arbitrary_input_raises_only_protocol_errors(parts):
    with contextlib.suppress(ProtocolError):
        decode_stream(b"".join(parts), max_message_bytes=MAX_HANDSHAKE_BYTES)
