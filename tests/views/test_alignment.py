"""Alignments of random histories, against the stamps of their rows."""

import asyncio
import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.controller import alignment
from draftmark.controller.clock import ClockRecord
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView, join_ranges

SCHEMA = TableSchema("events", (Column("cost", ColumnType.DOUBLE),), "id")
CONTEXT = SimpleNamespace(topology=SimpleNamespace(shards=range(3)))
TICKS = range(10, 400, 10)
STEP_US = 30


def select_rows(rows, start, end):
    return frozenset(row for row in rows if start.get_tick(row[0]) < row[1] <= end.get_tick(row[0]))


def create_history(random):
    """Return each row's shard and stamp, and a view whose `file`s are the sets of their rows."""
    rows = {(shard_id, tick - 9) for tick in TICKS for shard_id in range(3) if random.random() < 0.25}
    cuts, lagging_ids = [Cut(0)], set()
    for tick in TICKS:
        lagging_ids ^= {shard_id for shard_id in range(3) if random.random() < 0.15}
        cuts.append(Cut(tick, {shard_id: cuts[-1].get_tick(shard_id) for shard_id in lagging_ids}))
    models = [
        ModelRecord(RowRange(start, end, len(selected)), ModelKind.DELTA, selected)
        for start, end in itertools.pairwise([*cuts, Cut(TICKS.stop)])
        if (selected := select_rows(rows, start, end))
    ]
    return rows, TableView(tuple(models))


def merge_models(random, table):
    index = random.integers(len(table.models))
    run = table.models[index : index + 3]
    merged_rows = frozenset().union(*(model.file for model in run))
    return table.replace_models(ModelRecord(join_ranges(run), ModelKind.WINDOW, merged_rows))


@pytest.mark.parametrize("has_later_changes", [False, True])
def test_aligned_models_have_each_row_once_and_keep_the_files_with_the_same_rows(monkeypatch, has_later_changes):
    async def count_rows(context, schemas, ranges, shard_ids):
        return [len(select_rows(rows, each.start, each.end)) for _, each in ranges]

    monkeypatch.setattr(alignment, "count_rows", count_rows)
    for seed in range(300):
        random = np.random.default_rng(seed)
        rows, table = create_history(random)
        table = table.drop_models(random.integers(100), Cut(TICKS.stop))
        change = asyncio.run(alignment.plan_alignment(CONTEXT, SCHEMA, table, ClockRecord(lag_ticks=TICKS), STEP_US))
        if has_later_changes:
            table = merge_models(random, table).drop_models(random.integers(200), Cut(TICKS.stop))
        assert not change.is_outdated(table)
        aligned, files = change.apply_to(table), {model.file for model in table.models}
        assert not aligned.has_late_rows()
        assert aligned.row_count == table.row_count
        assert all(
            first.rows.end.tick <= second.rows.start.tick for first, second in itertools.pairwise(aligned.models)
        )
        for model in aligned.models:
            selected = select_rows(rows, model.rows.start, model.rows.end)
            assert model.rows.row_count == len(selected) > 0 and model.file in (None, selected)
            assert has_later_changes or model.rows.end.tick - model.rows.start.tick <= STEP_US
        if not has_later_changes:
            unchanged = {select_rows(rows, Cut(m.rows.start.tick), Cut(m.rows.end.tick)) for m in table.models} & files
            rebuilt = unchanged - {model.file for model in aligned.models}
            assert all(
                model.rows.oldest_tick < model.rows.start.tick for model in table.models if model.file in rebuilt
            )


def test_alignment_is_outdated_by_another_outage():
    table = TableView((ModelRecord(RowRange(Cut(10), Cut(20, {0: 10}), 5), ModelKind.DELTA, None),))
    assert alignment.Alignment({10: 0}, []).is_outdated(table)
