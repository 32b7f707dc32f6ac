"""Carries the age of rows through a backup, so that restored rows expire when the original ones do.

A table with a retention is exported in steps of ticks. A restore loads the files of one step after another, and
records in `TableOrigin.ingest_ticks` at which tick each step ended.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise

from draftmark.backup.file_names import RowFile
from draftmark.controller.clock import TickJump
from draftmark.controller.training_policy import WINDOWS_PER_RETENTION
from draftmark.schema import TableSchema


def split_by_age(schema: TableSchema, backup_tick: int, after_tick: int, through_tick: int) -> list[tuple[int, int]]:
    """Divide (after_tick, through_tick] into ranges whose rows may expire together."""
    ticks: set[int] = set()
    if schema.retention_us:
        step_us = _get_step_us(schema.retention_us)
        ticks.update(range((backup_tick - schema.retention_us) // step_us * step_us, backup_tick, step_us))
        ticks.update(tick for tick, _ in schema.ingest_ticks)
    inner_ticks = sorted(tick for tick in ticks if after_tick < tick < through_tick)
    return list(pairwise([after_tick, *inner_ticks, through_tick]))


def get_ingest_tick(schema: TableSchema, file_name: str) -> int:
    """Return a tick by which the file's rows were first stored. `schema` is the table's in the backup."""
    file = RowFile.from_name(file_name)
    assert file is not None
    through_tick = file.row_set.through_tick
    return next((ingest_tick for tick, ingest_tick in schema.ingest_ticks if through_tick <= tick), through_tick)


def translate_ingest_tick(ingest_tick: int, jumps: Iterable[TickJump], tick_offset: int) -> int:
    """Return a tick of the target with at most the same age. `jumps` are those of the source that the target lacks."""
    spans_us = (min(each.duration_us, each.end_tick - ingest_tick) for each in jumps if each.aged_tick < ingest_tick)
    return ingest_tick + sum(max(span_us, 0) for span_us in spans_us) - tick_offset


def group_by_age(schema: TableSchema, file_names: Iterable[str]) -> list[list[str]]:
    """Return the files of each step, oldest first. A table without a retention has one step."""
    groups = defaultdict(list)
    for tick, name in sorted((get_ingest_tick(schema, name), name) for name in file_names):
        groups[schema.retention_us and (tick - 1) // _get_step_us(schema.retention_us)].append(name)
    return list(groups.values())


def _get_step_us(retention_us: int) -> int:
    return -(-retention_us // WINDOWS_PER_RETENTION)
