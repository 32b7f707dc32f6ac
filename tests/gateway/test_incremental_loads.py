"""A tick costs a gateway nothing for the keys of earlier runs, and nothing for the tables that did not change."""

import itertools

import numpy as np
import pyarrow as pa
import pytest

from draftmark.controller.view import TableView, ViewManifest, encode_view
from draftmark.gateway.manifest_decoder import ManifestDecoder
from draftmark.gateway.runs import building, dictionaries, dictionary_parts, planning
from draftmark.gateway.runs.dictionary_parts import create_part, join_parts
from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, Or, TextCondition
from tests.gateway.test_run_store import SCHEMA, TICK_US, TIMEOUT_S, assert_lane_counts, host, load_view  # noqa: F401
from tests.model.fitting_tables import create_table, draw_columns
from tests.model.model_helpers import list_groups
from tests.model.synopsis_checks import check_synopsis
from tests.model.test_job_steps import build_file, build_plan
from tests.waiting import wait_until

# ruff: noqa: F811
pytestmark = pytest.mark.anyio

PREDICATES = [
    And(),
    TextCondition("lane", "in", ("-1", "3", "-3", "absent")),
    TextCondition("lane", "in", ("-2",), is_negated=True),
    TextCondition("lane", "like", ("-%",)),
    Or((TextCondition("lane", "in", ("-3",)), TextCondition("lane", "like", ("2%",)))),
]


@pytest.mark.parametrize("has_collisions", [False, True])
@pytest.mark.parametrize("value_type", [pa.string(), pa.int64()])
def test_parts_have_each_value_once(monkeypatch, value_type, has_collisions):
    if has_collisions:
        monkeypatch.setattr(dictionary_parts, "_MAX_CONCATENATED_BYTES", 0)
        hash_values = dictionary_parts.hash_values
        monkeypatch.setattr(dictionary_parts, "hash_values", lambda values: hash_values(values) % 7)
        monkeypatch.setattr(dictionary_parts, "_MAX_COMPARED_COUNT", 16)
    random, parts = np.random.default_rng(1), []
    all_values = [
        pa.array([None, *random.choice(300, count, replace=False)], pa.int64()).cast(value_type)
        for count in (0, 100, 0, 150, 5, 300, 40)
    ]
    for values in all_values:
        parts.append(create_part(values, parts))
        parts[0].values = all_values[0]
    merged = join_parts(parts)
    assert merged.count_values() == 301
    for values, code_map, own_codes in zip(all_values, merged.code_maps, merged.own_codes, strict=True):
        assert merged.take_values(code_map).equals(values)
        assert (own_codes[code_map] == 1 + np.arange(len(values))).all() and np.count_nonzero(own_codes) == len(values)


@pytest.mark.parametrize("is_shared", [False, True])
async def test_tick_hashes_only_its_own_keys(host, monkeypatch, is_shared):
    monkeypatch.setattr(dictionaries, "_MAX_REUNITED_VALUE_COUNT", 0)
    monkeypatch.setattr(dictionary_parts, "_MAX_CONCATENATED_BYTES", 0)
    monkeypatch.setattr(dictionaries, "_MIN_SHARED_VALUE_COUNT", 1 if is_shared else 10**6)
    hashed_counts, hash_values = [], dictionary_parts.hash_values
    monkeypatch.setattr(dictionary_parts, "hash_values", lambda each: hashed_counts.append(0) or hash_values(each))
    caches, records = [host.start_process() for _ in range(2)], []
    for tick in range(4):
        records.append(host.create_record(tick, tick + 1))
        views = [await load_view(cache, *records) for cache in caches]
        assert len(hashed_counts) == (tick + 1) * (1 if is_shared else 2)
        assert_lane_counts(views[1], 0, tick + 1)
    model_set = views[1].get_model_set(SCHEMA)
    assert len(model_set._view.get_dictionary("lane").parts) == 4
    for predicate, keys in itertools.product(PREDICATES, ((), (ColumnKey("lane"),))):
        aggregation = Aggregation(predicate, keys, (Measure("count"), Measure("sum", "x")))
        actual, expected = (
            list_groups(each.estimate_groups(aggregation, 0.95))
            for each in (model_set, ModelSet(SCHEMA, model_set.models))
        )
        assert actual == expected and expected


async def test_unchanged_table_is_not_listed_until_a_merge_is_due(host, monkeypatch):
    monkeypatch.setattr(planning, "BOUNDARY_CORE_COUNT", 1e-4)
    cache, records = host.start_process(), [host.create_record(tick, tick + 1) for tick in range(2)]
    await load_view(cache, records[0])
    await load_view(cache, *records)
    table, listed_ticks, list_runs = cache._tables["id"], [], cache._store.directory.list_runs
    monkeypatch.setattr(
        cache._store.directory, "list_runs", lambda *each: listed_ticks.append(cache._tick) or list_runs(*each)
    )
    for tick in range(3 * TICK_US, 3000 * TICK_US, TICK_US):
        cache.start_compactions(tick)
        await wait_until(lambda: not cache._tasks, TIMEOUT_S)
    assert table.is_compact and len(table.latest.runs) == 1
    assert len(listed_ticks) <= 3 and listed_ticks[-1] > 50 * TICK_US


@pytest.mark.parametrize("is_delta", [False, True])
def test_run_omits_the_values_that_only_its_plan_has(monkeypatch, is_delta):
    monkeypatch.setattr(building, "_MIN_COMPACTED_VALUE_COUNT", 0)
    random = np.random.default_rng(1)
    keys = pa.array(random.integers(0, 10**6, 12_000))
    schema, rows = create_table(draw_columns(random) | {"carrier": keys})
    synopsis = build_file(schema, build_plan(schema, [rows]), is_delta, [rows[-40:]]).decode_synopsis()
    compacted = building._drop_unused_values(building._drop_unused_values(synopsis, "carrier"), "lane")
    assert len(compacted.dictionaries["carrier"]) == 41 < len(synopsis.dictionaries["carrier"]) / 100
    check_synopsis(compacted, rows[-40:])


def test_manifest_reuses_the_views_of_unchanged_tables():
    decoder, old, new = ManifestDecoder(), TableView(retained_tick=1), TableView(retained_tick=2)
    manifests = [
        ViewManifest({"same": old, "changed": old, "dropped": old}),
        ViewManifest({"added": old, "same": old, "changed": new}, (1, 2), {2: None}),
        ViewManifest(),
    ]
    decoded = [decoder.decode_manifest(encode_view(each)) for each in manifests]
    assert decoded == manifests and decoded[0].tables["same"] is decoded[1].tables["same"]
