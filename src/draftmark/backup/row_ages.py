"""Carries the age of rows through a backup, so that restored rows expire when the original ones do.

A table with a retention is exported in steps of ticks. A restore loads the files of one step after another, and
records in `TableOrigin.ingest_ticks` at which tick each step ended.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise

from draftmark.backup.file_names import RowFile
from draftmark.catalog.schema import TableSchema
from draftmark.controller.clock import ClockRecord, TickJump
from draftmark.controller.training_policy import WINDOWS_PER_RETENTION


def list_step_ticks(schema: TableSchema, backup_tick: int, jumps: tuple[TickJump, ...]) -> list[int]:
    """Return the ascending ticks between which rows may expire together."""
    if not (retention_us := schema.retention_us):
        return []
    step_us, clock = _get_step_us(retention_us), ClockRecord(jumps=jumps)
    ticks = [*range((backup_tick - retention_us) // step_us * step_us + step_us, backup_tick, step_us)]
    ticks += [clock.compute_expiry_tick(backup_tick, age_us) for age_us in range(0, retention_us + 1, step_us)]
    bounds = {bound for tick in ticks for bound in _find_step(retention_us, jumps, tick)}
    return sorted(bounds.union(tick for tick, _ in schema.ingest_ticks))


def split_by_age(step_ticks: list[int], after_tick: int, through_tick: int) -> list[tuple[int, int]]:
    inner_ticks = [tick for tick in step_ticks if after_tick < tick < through_tick]
    return list(pairwise([after_tick, *inner_ticks, through_tick]))


def clip_jumps(jumps: Iterable[TickJump], backup_tick: int) -> tuple[TickJump, ...]:
    """Return the jumps through `backup_tick`. A run of half-speed ticks may have continued since."""
    clipped = (
        each if each.end_tick <= backup_tick else TickJump(backup_tick, -each.measure_half_speed_us(0, backup_tick))
        for each in jumps
    )
    return tuple(each for each in clipped if each.duration_us)


def subtract_jumps(source_jumps: Iterable[TickJump], target_jumps: tuple[TickJump, ...]) -> list[TickJump]:
    """Return the jumps that the target's clock does not count itself."""
    start_ticks = {each.end_tick + each.duration_us for each in target_jumps if each.duration_us < 0}
    return [
        each
        for each in source_jumps
        if (each not in target_jumps if each.duration_us > 0 else each.end_tick + each.duration_us not in start_ticks)
    ]


def get_ingest_tick(schema: TableSchema, file_name: str) -> int:
    """Return a tick by which the file's rows were first stored. `schema` is the table's in the backup."""
    file = RowFile.from_name(file_name)
    assert file is not None
    through_tick = file.row_set.through_tick
    return next((ingest_tick for tick, ingest_tick in schema.ingest_ticks if through_tick <= tick), through_tick)


def translate_ingest_tick(ingest_tick: int, jumps: Sequence[TickJump], tick_offset: int) -> int:
    """Return a tick of the target with at most the same age. `jumps` are those of the source that the target lacks."""
    spans_us = (min(each.duration_us, each.end_tick - ingest_tick) for each in jumps if each.aged_tick < ingest_tick)
    omitted_us = sum(each.measure_half_speed_us(ingest_tick, each.end_tick) for each in jumps)
    return ingest_tick + sum(max(span_us, 0) for span_us in spans_us) - omitted_us - tick_offset


def group_by_age(schema: TableSchema, file_names: Iterable[str], jumps: Sequence[TickJump]) -> list[list[str]]:
    """Return the files of each step, oldest first. A table without a retention has one step."""
    groups = defaultdict(list)
    for tick, name in sorted((get_ingest_tick(schema, name), name) for name in file_names):
        groups[schema.retention_us and _find_step(schema.retention_us, jumps, tick)].append(name)
    return list(groups.values())


def _find_step(retention_us: int, jumps: Sequence[TickJump], tick: int) -> tuple[int, int]:
    """Return the range of ticks that has `tick`. It is half as long where ticks advanced at half speed."""
    step_us = _get_step_us(retention_us)
    start_tick = (tick - 1) // step_us * step_us
    middle_tick, end_tick = start_tick + step_us // 2, start_tick + step_us
    if not any(each.measure_half_speed_us(start_tick, end_tick) for each in jumps):
        return start_tick, end_tick
    return (start_tick, middle_tick) if tick <= middle_tick else (middle_tick, end_tick)


def _get_step_us(retention_us: int) -> int:
    return -(-retention_us // WINDOWS_PER_RETENTION)
