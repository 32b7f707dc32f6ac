"""Checkpoints: immutable durable states of a store, and the blocking steps from one to the next."""

import logging
import struct
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import takewhile
from pathlib import Path

import msgspec

from draftmark.catalog.replaced_rows import get_keyed_table_id, is_replaced_table
from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.batch_archive import ArchiveInfo, BatchArchive, merge_archives, write_archive
from draftmark.storage.commands import AddTombstone, Command
from draftmark.storage.compaction import (
    COMPACTION_LOCK,
    FULL_SEGMENT_BYTES,
    measure_segment,
    merge_segments,
    select_compaction,
    select_merge,
)
from draftmark.storage.data_files import DamagedFileError, DataFile, FileInfo, create_file_name, is_disk_error
from draftmark.storage.disk_space import is_disk_full
from draftmark.storage.files import create_directory, sync_directory
from draftmark.storage.manifest import (
    MANIFEST_NAME,
    TEMPORARY_MANIFEST_NAME,
    Manifest,
    TableInfo,
    read_manifest,
    replace_manifest,
)
from draftmark.storage.purging import purge_segments
from draftmark.storage.row_blocks import decode_block_column, expand_block_ticks
from draftmark.storage.segment_writer import write_segment
from draftmark.storage.segments import Segment
from draftmark.storage.shard_state import LOST_KEYS_ID, LOST_RECORDS_ID, MAX_TICK, FinishedRecord, ShardState, TickBlock

logger = logging.getLogger(__name__)

SNAPSHOT_MANIFEST_SUFFIX = ".manifest"
MAX_FLUSH_ROW_COUNT = 1 << 21
MAX_FLUSH_BYTES = 64 << 20
FULL_ARCHIVE_RECORD_COUNT = 250_000  # An archive of this size is not merged.
# Opening verifies every footer, and the whole contents of the newest files up to this size.
OPEN_VERIFICATION_BYTES = 32 << 20
MAX_PURGE_DURATION_S = 1.0  # Per checkpoint, since new rows stay in memory until the next one.


@dataclass(frozen=True)
class Checkpoint:
    shard_id: int
    index: int
    state: ShardState
    schemas: dict[str, TableSchema] = field(default_factory=dict)
    segments: dict[str, list[Segment]] = field(default_factory=dict)
    archives: list[BatchArchive] = field(default_factory=list)
    key_archives: list[BatchArchive] = field(default_factory=list)
    failures: dict[str, str] = field(default_factory=dict)  # Of optional steps, by table id. Not in the manifest.

    @cached_property
    def size_bytes(self) -> int:
        return sum(file.info.size_bytes for file in self.list_files())

    def list_files(self) -> list[DataFile]:
        """Return all files; each table's segments are oldest first."""
        segment_files = [segment.file for segments in self.segments.values() for segment in segments]
        return segment_files + [archive.file for archive in (*self.archives, *self.key_archives)]

    def to_manifest(self) -> Manifest:
        tables = [
            TableInfo(self.schemas[table_id], [segment.info for segment in segments])
            for table_id, segments in self.segments.items()
        ]
        archives, key_archives = ([archive.info for archive in each] for each in (self.archives, self.key_archives))
        return Manifest(self.shard_id, self.index, self.state, tables, archives, key_archives)


def open_checkpoint(directory: Path, shard_id: int, created_tick: int) -> Checkpoint:
    """Load and verify the checkpoint in `directory`, or create an empty one, and delete unlisted files."""
    create_directory(directory)
    paths = [path for path in directory.iterdir() if path.is_file()]
    if all(path.name == TEMPORARY_MANIFEST_NAME for path in paths):
        replace_manifest(directory, Manifest(shard_id, 0, ShardState(created_tick)))
    checkpoint = _load_files(read_manifest(directory / MANIFEST_NAME, shard_id), lambda info: DataFile(directory, info))
    verified_bytes = 0
    for file in reversed(checkpoint.list_files()):
        if verified_bytes < OPEN_VERIFICATION_BYTES:
            verified_bytes += len(file.read_contents())
        else:
            file.read_footer()
    listed_names = {MANIFEST_NAME, *(file.info.name for file in checkpoint.list_files())}
    for path in paths:
        if path.name not in listed_names:
            path.unlink(missing_ok=True)
    # A previous process may have renamed the manifest and stopped before it synced the directory.
    sync_directory(directory)
    return checkpoint


def remove_damaged_files(
    directory: Path, shard_id: int, quarantine_directory: Path, later_commands: Iterable[Command] = ()
) -> None:
    """Verify every file, and move the damaged ones out of the checkpoint. A read error is raised instead.

    `later_commands` are those in the log after the checkpoint.
    """
    manifest = read_manifest(directory / MANIFEST_NAME, shard_id)

    def verify_or_move(info: FileInfo) -> bool:
        try:
            DataFile(directory, info).read_contents()
        except DamagedFileError as error:
            if error.is_read_error:
                raise
            logger.error("shard %d continues without a file: %s", shard_id, error)
            create_directory(quarantine_directory)
            with suppress(FileNotFoundError):
                error.file.path.rename(quarantine_directory / info.name)
            return False
        return True

    tables: dict[str, TableInfo] = {}
    losses: list[tuple[str, int, int]] = []
    for table in manifest.tables:
        segments, lost_ticks = [], []
        for segment in table.segments:
            if verify_or_move(segment.file):
                segments.append(segment)
            else:
                lost_ticks += [tick for tick, _ in struct.iter_unpack("<qq", segment.tick_counts)]
        tables[table.schema.table_id] = TableInfo(table.schema, segments)
        if lost_ticks:
            losses.append((table.schema.table_id, min(lost_ticks), max(lost_ticks)))
    last_state = manifest.state.copy_state()
    for command in later_commands if losses else ():
        last_state.apply_command(command, lambda *_: None)
    manifest.state.lost_segments += tuple(
        loss for loss in losses if not _reopen_lost_copies(directory, manifest, last_state, tables, *loss[:2])
    )
    archives = [archive for archive in manifest.archives if verify_or_move(archive.file)]
    if len(archives) < len(manifest.archives):
        manifest.state.lost_segments += ((LOST_RECORDS_ID, 1, manifest.state.open_tick),)
    key_archives = [archive for archive in manifest.key_archives if verify_or_move(archive.file)]
    if len(key_archives) < len(manifest.key_archives):
        manifest.state.lost_segments += ((LOST_KEYS_ID, 1, manifest.state.open_tick),)
    remaining = [table for table in tables.values() if table.segments]
    replace_manifest(directory, Manifest(shard_id, manifest.index, manifest.state, remaining, archives, key_archives))


def _reopen_lost_copies(
    directory: Path, manifest: Manifest, state: ShardState, tables: dict[str, TableInfo], table_id: str, first_tick: int
) -> bool:
    """Let the primary find a replaced table's rows from `first_tick` on again. Return False if it cannot.

    A row whose copy is lost would return if the row that replaced it has been purged, or has expired first. `state` is
    that at the end of the log.
    """
    keyed_id = get_keyed_table_id(table_id)
    if not is_replaced_table(table_id) or keyed_id not in state.keyed_tables or keyed_id not in tables:
        return False
    keyed, key = state.keyed_tables[keyed_id], tables[keyed_id].schema.primary_key
    has_expired_rows = keyed.retained_tick or keyed_id in (*state.dropped_ticks, *state.deferred_drop_ticks)
    has_purged_rows = state.purged_counts.get(keyed_id, 0) > state.truncations.get(keyed_id, (0, 0))[0]
    if has_purged_rows or (has_expired_rows and key and key.version_column):
        return False
    segments = (Segment(DataFile(directory, info.file), info) for info in tables[keyed_id].segments)
    ticks = {tick for segment in segments for tick in segment.read_tick_counts()[0].tolist() if tick >= first_tick}
    # Copies are stored in the order of their ticks. With a lower count, the log's later ones no longer apply.
    listed = next(table.segments for table in manifest.tables if table.schema.table_id == table_id)
    kept = list(takewhile(tables[table_id].segments.__contains__, listed))
    tables[table_id] = TableInfo(tables[table_id].schema, kept)
    keyed = manifest.state.keyed_tables[keyed_id]
    manifest.state.keyed_tables[keyed_id] = msgspec.structs.replace(
        keyed,
        unresolved_ticks=tuple(sorted({*ticks, *keyed.unresolved_ticks})),
        replaced_row_count=keyed.replaced_row_count - 1,
    )
    return True


def install_checkpoint(directory: Path, staging_directory: Path, shard_id: int) -> Checkpoint:
    """Verify the snapshot in `staging_directory`, move its files into `directory` and make it the durable state."""
    manifest_path = next(staging_directory.glob(f"*{SNAPSHOT_MANIFEST_SUFFIX}"), None)
    if manifest_path is None:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"snapshot {staging_directory} has no manifest")

    def import_file(info: FileInfo) -> DataFile:
        staged = DataFile(staging_directory, info)
        staged.read_contents()
        file = DataFile(directory, msgspec.structs.replace(info, name=create_file_name(staged.path.suffix)))
        staged.path.rename(file.path)
        return file

    checkpoint = _load_files(read_manifest(manifest_path, shard_id), import_file)
    replace_manifest(directory, checkpoint.to_manifest())
    return checkpoint


def write_checkpoint(
    directory: Path,
    previous: Checkpoint,
    index: int,
    state: ShardState,
    new_rows: Mapping[str, tuple[TableSchema, Sequence[TickBlock]]],
) -> Checkpoint:
    """Add `new_rows` and the finished records of `state` to `previous`, compact, and replace the manifest.

    A table whose merge, purge or compaction fails keeps its segments, and the next checkpoint tries again.
    """
    schemas = previous.schemas | {table_id: schema for table_id, (schema, _) in new_rows.items()}
    intermediate_files: list[DataFile] = []
    segments = {}
    failures: dict[str, str] = {}
    purge_budget_s = MAX_PURGE_DURATION_S
    for table_id, schema in schemas.items():
        dropped_tick = state.dropped_ticks.get(table_id, 0)
        retained = [segment for segment in previous.segments.get(table_id, []) if segment.last_tick > dropped_tick]
        new_blocks = new_rows[table_id][1] if table_id in new_rows else []
        new_blocks = [block for block in new_blocks if block.tick > dropped_tick]
        for blocks in split_blocks(new_blocks, MAX_FLUSH_ROW_COUNT, MAX_FLUSH_BYTES):
            ticks = expand_block_ticks(blocks)
            retained.append(write_segment(directory, schema, partial(decode_block_column, schema, blocks), ticks))
        with _record_failure("merge", schema, failures):
            while merged := select_merge(retained, measure_segment, FULL_SEGMENT_BYTES):
                retained[-len(merged) :] = [merge_segments(directory, schema, merged, dropped_tick)]
                intermediate_files += [segment.file for segment in merged]
        if tombstones := state.list_purgeable_tombstones(table_id):
            intermediate_files += [segment.file for segment in retained]
            deadline_s = time.monotonic() + purge_budget_s
            unpurged, retained = retained, []
            for segment in unpurged:
                purged = [segment]
                with _record_failure("purge", schema, failures):
                    purged = list(purge_segments(directory, schema, purged, tombstones, deadline_s))
                retained += purged
            if table_id not in failures:  # Or its attempts could use up the budget of every checkpoint.
                purge_budget_s = deadline_s - time.monotonic()
        is_purged = not any(segment.select_tombstones(tombstones) for segment in retained)
        compacted = select_compaction(retained, dropped_tick) if is_purged else None
        if compacted and COMPACTION_LOCK.acquire(blocking=False):
            try:
                intermediate_files += [segment.file for segment in retained[compacted]]
                with _record_failure("compaction", schema, failures):
                    retained[compacted] = [merge_segments(directory, schema, retained[compacted], dropped_tick)]
            finally:
                COMPACTION_LOCK.release()
        if retained:
            segments[table_id] = retained

    def is_needed(tombstone: AddTombstone) -> bool:
        table_id = tombstone.schema.table_id
        if tombstone.number > state.purged_counts.get(table_id, 0):
            return state.dropped_ticks.get(table_id) != MAX_TICK
        return any(segment.select_tombstones([tombstone]) for segment in segments.get(table_id, ()))

    update_archives = partial(_update_archives, directory, state.age_us, intermediate_files)
    checkpoint = Checkpoint(
        shard_id=previous.shard_id,
        index=index,
        state=msgspec.structs.replace(state, finished_records={}, stored_keys={}),
        schemas={table_id: schemas[table_id] for table_id in segments},
        segments=segments,
        archives=update_archives(previous.archives, state.finished_records),
        key_archives=update_archives(previous.key_archives, state.stored_keys),
        failures=failures,
    )
    checkpoint.state.retain_tombstones(is_needed)
    replace_manifest(directory, checkpoint.to_manifest())
    for file in {*previous.list_files(), *intermediate_files} - set(checkpoint.list_files()):
        file.mark_obsolete()
    return checkpoint


@contextmanager
def _record_failure(step_name: str, schema: TableSchema, failures: dict[str, str]) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        if is_disk_error(error) and not is_disk_full(error):
            raise
        failures[schema.table_id] = f'the {step_name} of table "{schema.name}" failed: {type(error).__name__}: {error}'
        logger.exception(failures[schema.table_id])


def split_blocks(blocks: Sequence[TickBlock], max_row_count: int, max_bytes: int) -> Iterator[Sequence[TickBlock]]:
    """Yield consecutive runs of `blocks` that are small enough to decode at once."""
    start = row_count = size_bytes = 0
    for stop, block in enumerate(blocks, 1):
        row_count += block.row_count
        size_bytes += block.size_bytes
        if row_count >= max_row_count or size_bytes >= max_bytes or stop == len(blocks):
            yield blocks[start:stop]
            start, row_count, size_bytes = stop, 0, 0


def _update_archives(
    directory: Path,
    age_us: int,
    intermediate_files: list[DataFile],
    previous: Sequence[BatchArchive],
    new_records: Mapping[bytes, FinishedRecord],
) -> list[BatchArchive]:
    """Drop the expired records and add `new_records`. Merged files are added to `intermediate_files`."""
    archives: list[BatchArchive] = []

    def add_and_merge(archive: BatchArchive) -> None:
        archives.append(archive)
        while merged := select_merge(archives, lambda archive: archive.info.record_count, FULL_ARCHIVE_RECORD_COUNT):
            archives[-len(merged) :] = [merge_archives(directory, merged, age_us)]
            intermediate_files.extend(archive.file for archive in merged)

    for archive in previous:
        if archive.info.expiry_age_us > age_us:
            archives.append(archive)
        elif archive.info.has_permanent_records:
            add_and_merge(merge_archives(directory, [archive], age_us))
    records = {key: record for key, record in new_records.items() if record.expiry_age_us > age_us}
    if records:
        add_and_merge(write_archive(directory, records))
    return archives


def _load_files(manifest: Manifest, open_file: Callable[[FileInfo], DataFile]) -> Checkpoint:
    segments: dict[str, list[Segment]] = {table.schema.table_id: [] for table in manifest.tables}
    for table in manifest.tables:
        for segment_info in table.segments:
            file = open_file(segment_info.file)
            segments[table.schema.table_id].append(Segment(file, msgspec.structs.replace(segment_info, file=file.info)))

    def load_archive(info: ArchiveInfo) -> BatchArchive:
        file = open_file(info.file)
        return BatchArchive(file, msgspec.structs.replace(info, file=file.info))

    archives, key_archives = (list(map(load_archive, each)) for each in (manifest.archives, manifest.key_archives))
    schemas = {table.schema.table_id: table.schema for table in manifest.tables}
    return Checkpoint(manifest.shard_id, manifest.index, manifest.state, schemas, segments, archives, key_archives)
