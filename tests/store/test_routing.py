import numpy as np
import pyarrow as pa
import pytest

from draftmark.coordinator.records import encode_record
from draftmark.ingest.hashing import SLOT_COUNT, compute_digest, compute_slots
from draftmark.ingest.routing import Router, RoutingMap, balance_map

ALL_SLOTS = np.arange(SLOT_COUNT, dtype=np.uint16)
LANE_SLOTS = compute_slots(pa.array([f"lane-{index}" for index in range(18_000)]).dictionary_encode())


def draw_slots(seed: int, row_count: int, exponent: float) -> np.ndarray:
    weights = np.arange(1, len(LANE_SLOTS) + 1) ** -exponent
    return np.random.default_rng(seed).choice(LANE_SLOTS, row_count, p=weights / weights.sum())


@pytest.mark.parametrize("shard_count", [3, 32, 1000])
@pytest.mark.parametrize("exponent", [1.0, 1.3])
def test_fullest_shard_holds_under_twice_the_mean(shard_count, exponent):
    sample = np.bincount(draw_slots(1, 200 * shard_count, exponent), minlength=SLOT_COUNT)
    routing_map = balance_map(RoutingMap(tuple(range(shard_count))), sample)
    loads = np.bincount(Router(routing_map).route_rows(draw_slots(2, 1_000_000, exponent), b"piece"))
    assert loads.max() < 1.7 * loads.sum() / shard_count
    assert len(routing_map.spread_slots) <= shard_count / 2
    assert balance_map(routing_map, sample) == routing_map


def test_balancing_many_equal_slots_of_one_shard_takes_linear_work():
    class CountingArray(np.ndarray):
        read_count = 0

        def __getitem__(self, index):
            self.read_count += 1
            return super().__getitem__(index)

    routing_map = RoutingMap((0, 1, 2))
    slots = ALL_SLOTS[routing_map.find_default_shards(ALL_SLOTS) == 0][:2000]  # As in one file of a backup.
    row_counts = np.bincount(slots, minlength=SLOT_COUNT).view(CountingArray)
    router = Router(balance_map(routing_map, row_counts))
    assert row_counts.read_count < 20 * len(slots)
    assert np.bincount(router.route_rows(slots, b"piece")).max() < 1.5 * len(slots) / 3


def test_single_key_is_spread_but_not_to_excluded_shards():
    slots = np.full(10_000, 5, np.uint16)
    routing_map = balance_map(RoutingMap(tuple(range(8)), (2,)), np.bincount(slots, minlength=SLOT_COUNT))
    shard_ids = Router(routing_map).route_rows(slots, b"piece")
    assert set(shard_ids.tolist()) == routing_map.find_shards(slots[:1])
    assert 2 not in shard_ids
    assert np.bincount(shard_ids).max() < 1.5 * 10_000 / 7


def test_adding_or_excluding_a_shard_moves_only_its_slots():
    original = RoutingMap(tuple(range(10))).find_default_shards(ALL_SLOTS)
    extended = RoutingMap(tuple(range(11))).find_default_shards(ALL_SLOTS)
    reduced = RoutingMap(tuple(range(10)), (4,)).find_default_shards(ALL_SLOTS)
    assert set(extended[extended != original].tolist()) == {10}
    assert np.array_equal(reduced != original, original == 4)
    assert np.bincount(reduced).max() < 1.05 * SLOT_COUNT / 9


def test_stored_hash_functions_do_not_change():
    keys = pa.array(["CHI-DAL", None, "a lane with a long name"]).dictionary_encode()
    slots = compute_slots(keys)
    router = Router(RoutingMap(tuple(range(32)), (3,), {int(slots[0]): (1, 5, 9)}))
    actual = (
        slots.tolist(),
        compute_slots(pa.array([-1, 7])).tolist(),
        router.route_rows(np.repeat(slots[:2], 3), b"piece").tolist(),
        compute_digest(pa.table({"key": keys, "value": [1.5, None, 2.0]})).hex(),
    )
    assert actual == ([30298, 6848, 24808], [58585, 25547], [5, 9, 9, 16, 16, 16], "0b19334c9a5cceb12e50a41a3db42676")


def test_map_whose_hot_keys_keep_moving_fits_into_a_record():
    shard_ids = tuple(range(1000))
    routing_map = RoutingMap(shard_ids, spread_slots=dict.fromkeys(range(1700), shard_ids[::5]))
    assert len(encode_record(routing_map)) > 800_000
    row_counts = np.bincount([2000, 2001, 2002], [10**6] * 3, SLOT_COUNT).astype(np.int64)
    assert len(encode_record(balanced := balance_map(routing_map, row_counts))) < 600_000
    assert all(len(balanced.spread_slots[slot]) > 200 for slot in (2000, 2001, 2002))
