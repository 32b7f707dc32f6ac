"""The write-ahead log: round trips, torn tails against corruption, segment deletion, and fuzzing of its parser."""

import asyncio
import os
import random
from pathlib import Path

import pytest

from draftmark.errors import DraftmarkError
from draftmark.replication.messages import Position
from draftmark.storage import wal, wal_format
from draftmark.storage.wal import WriteAheadLog
from draftmark.storage.wal_format import parse_segment
from draftmark.storage.wal_segment import SegmentWriter, WalRecord, recover_segments


def create_record(index: int, payload: bytes, shard_id: int = 0) -> WalRecord:
    return WalRecord(shard_id, 1, Position(1, index - 1), len(payload), payload)


def write_segment(path: Path, batches: list[list[bytes]]) -> bytes:
    writer = SegmentWriter(path)
    for batch in batches:
        writer.write_batch([create_record(1, payload) for payload in batch])
    writer.close()
    return path.read_bytes()


def parse_payloads(data: bytes) -> list[bytes]:
    return [data[offset : offset + header.size_bytes] for header, offset in parse_segment(data).records]


def recover_payloads(directory: Path) -> tuple[list[bytes], bool]:
    losses = []
    _, records = recover_segments(directory, lambda: losses.append(True))
    return [record.read() for record in records], bool(losses)


async def append_records(log: WriteAheadLog, records: list[WalRecord]) -> list[int]:
    """Return the size of each group commit."""
    counts = []
    for record in records:
        log.append(record, counts.append)
    writer = asyncio.create_task(log.write_batches())
    while sum(counts) < len(records):
        await asyncio.sleep(0.001)
    writer.cancel()
    return counts


def test_one_fsync_commits_many_records_and_they_survive_a_restart(tmp_path):
    records = [create_record(index, os.urandom(index % 50), shard_id=index % 3) for index in range(1, 2001)]
    payloads = [record.payload for record in records]
    log = WriteAheadLog(tmp_path, [])
    assert asyncio.run(append_records(log, records)) == [2000]
    log.close()
    for record in records:
        record.evict()
    assert all(record.payload is None for record in records)
    assert [record.read() for record in records] == payloads
    assert recover_payloads(tmp_path) == (payloads, False)


def test_short_writes_are_continued(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "writev", lambda descriptor, buffers: os.write(descriptor, b"".join(buffers)[:7]))
    assert parse_payloads(write_segment(tmp_path / "1.wal", [[b"a" * 100, b"", b"b"]])) == [b"a" * 100, b"", b"b"]


def test_failed_fsync_leaves_no_record_to_recover(tmp_path, monkeypatch):
    def fail(descriptor: int) -> None:
        raise OSError("injected")

    writer = SegmentWriter(tmp_path / "1.wal")
    writer.write_batch([create_record(1, b"first")])
    monkeypatch.setattr(os, "fdatasync", fail)
    with pytest.raises(OSError, match="injected"):
        writer.write_batch([create_record(2, b"second")])
    writer.close()
    assert recover_payloads(tmp_path) == ([b"first"], False)


def test_every_truncation_is_a_torn_tail(tmp_path):
    payloads = [b"first", b"", b"third"]
    data = write_segment(tmp_path / "1.wal", [payloads[:2], payloads[2:]])
    for size_bytes in range(len(data)):
        (tmp_path / "1.wal").write_bytes(data[:size_bytes])
        recovered, is_loss_reported = recover_payloads(tmp_path)
        assert recovered == payloads[: len(recovered)]
        assert not is_loss_reported
    assert recovered == payloads


def test_hole_in_an_unsynced_batch_is_a_torn_tail(tmp_path):
    data = write_segment(tmp_path / "1.wal", [[b"synced"], [b"missing page", b"written page"]])
    torn = data[: -wal_format.RECORD_HEADER_BYTES].replace(b"missing page", bytes(12))
    assert not parse_segment(torn).is_corrupt
    assert parse_payloads(torn) == [b"synced"]


def test_every_flipped_bit_before_the_last_marker_is_corruption(tmp_path):
    data = write_segment(tmp_path / "1.wal", [[b"first", b""], [b"last"]])
    for bit in range(8 * (len(data) - wal_format.RECORD_HEADER_BYTES)):
        damaged = bytearray(data)
        damaged[bit // 8] ^= 1 << bit % 8
        assert parse_segment(bytes(damaged)).is_corrupt


def test_corruption_is_reported_and_later_segments_are_quarantined(tmp_path):
    data = write_segment(tmp_path / "1.wal", [[b"kept"], [b"damaged"]])
    write_segment(tmp_path / "2.wal", [[b"later"]])
    (tmp_path / "1.wal").write_bytes(data[:-50])  # Only the last segment can be torn.
    assert recover_payloads(tmp_path) == ([b"kept"], True)
    assert sorted(path.name for path in (tmp_path / "corrupt").iterdir()) == ["1.wal", "2.wal"]
    assert recover_payloads(tmp_path) == ([b"kept"], False)


def test_corruption_after_recovery_is_an_error_on_read(tmp_path):
    data = write_segment(tmp_path / "1.wal", [[b"payload"]])
    _, (record,) = recover_segments(tmp_path, pytest.fail)
    (tmp_path / "1.wal").write_bytes(data.replace(b"payload", b"paylaod"))
    with pytest.raises(DraftmarkError, match="checksum mismatch"):
        record.read()


def test_other_format_version_is_refused(tmp_path, monkeypatch):
    data = write_segment(tmp_path / "1.wal", [])
    monkeypatch.setattr(wal_format, "FORMAT_VERSION", 2)
    with pytest.raises(DraftmarkError, match="format version 1; expected 2"):
        parse_segment(data)


def test_segment_is_deleted_once_no_shard_needs_it(tmp_path, monkeypatch):
    monkeypatch.setattr(wal, "MAX_SEGMENT_BYTES", 1)

    async def run() -> None:
        log = WriteAheadLog(tmp_path, [])
        writer = asyncio.create_task(log.write_batches())
        for shard_id, index in [(0, 1), (1, 1), (1, 2), (2, 1), (1, 3)]:
            synced = asyncio.get_running_loop().create_future()
            log.append(create_record(index, b"%d:%d" % (shard_id, index), shard_id), synced.set_result)
            await synced
        await log.delete_segments({0: 0, 1: 1})  # Shard 2 has left the node.
        writer.cancel()
        log.close()

    asyncio.run(run())
    assert recover_payloads(tmp_path) == ([b"0:1", b"1:2", b"1:3"], False)


@pytest.mark.parametrize("seed", range(4))
def test_fuzzed_segment_yields_only_payloads_that_were_written(tmp_path, seed):
    generator = random.Random(seed)
    batches = [[generator.randbytes(generator.randrange(200)) for _ in range(3)] for _ in range(5)]
    data = write_segment(tmp_path / "1.wal", batches)
    foreign = write_segment(tmp_path / "2.wal", [[b"foreign"]])
    payloads = parse_payloads(data)
    for _ in range(3000):
        damaged = bytearray(data)
        for _ in range(generator.randint(1, 4)):
            start, size_bytes = generator.randrange(len(data)), generator.choice((1, 4, 36, 512))
            filler = generator.choice((b"", bytes(size_bytes), b"\xff" * size_bytes, generator.randbytes(8), foreign))
            damaged[start : start + size_bytes] = filler
        if not damaged.startswith(foreign[: wal_format.SEGMENT_HEADER_BYTES]):
            recovered = parse_payloads(bytes(damaged))
            assert recovered == payloads[: len(recovered)]
