"""What the product's policies decide for a cluster of separate hosts, each with one node and one shard."""

from functools import cache

import msgspec

from draftmark.controller.model_messages import RowSource, ShardRows
from draftmark.controller.replica_placement import ReplicaPlanner
from draftmark.controller.training_policy import JobKind, TrainingJob, TrainingPolicy
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView, WindowOrigin
from draftmark.coordinator.records import NodeRecord
from draftmark.node.shard_groups import cover_shards, group_sources
from draftmark.schema import TableSchema
from draftmark.storage.model_files import FileReference

_TICK_US = 2_000_000
_HOST_ROWS_PER_TICK = 8000  # 500 hosts take 2M rows/s.
_FILE = FileReference("", 1, ("",))


def create_result(job: TrainingJob, file: FileReference = _FILE) -> ModelRecord:
    """Return the record that a merger would, for a table whose rows always fit the structure of `job.base`."""
    origin = job.base.origin if job.base else WindowOrigin(job.rows.row_count, "")
    is_extendable = job.output_kind is ModelKind.WINDOW
    return ModelRecord(job.reserved_rows, job.output_kind, file, origin=origin if is_extendable else None)


def schedule_jobs(row_count: int, host_count: int, tick_row_count: int | None = None) -> list[TrainingJob]:
    """Return the jobs that built the models which are live when the last of `row_count` rows arrives, in row order.

    Every job takes one tick. A delta is represented by a job that rebuilds it.
    """
    table, cut, tick_row_count = TableView(), Cut(0), tick_row_count or _HOST_ROWS_PER_TICK * host_count
    jobs: list[TrainingJob] = []
    for start in range(0, row_count, tick_row_count):
        policy = TrainingPolicy(table.models, cut, None, 0, host_count=host_count)
        for job in policy.plan_background([], {JobKind.FIRST_LEVEL, JobKind.MERGE}):
            table = table.replace_models(create_result(job))
            jobs = [job, *(earlier for earlier in jobs if not job.rows.contains_range(earlier.rows))]
        rows = RowRange(cut, cut := Cut(cut.tick + _TICK_US), min(tick_row_count, row_count - start))
        table = msgspec.structs.replace(table, models=(*table.models, ModelRecord(rows, ModelKind.DELTA, _FILE)))
        jobs.append(TrainingJob(JobKind.REBUILD, table.models[-1:], ModelKind.DELTA))
    return sorted(jobs, key=lambda job: job.rows.start.tick)


def group_shards(schema: TableSchema, shard_ids: list[int], host_count: int, row_count: int) -> list[list[int]]:
    """Return the shards that each training host reads from its own replicas, for a window of `row_count` rows."""
    replicas = _place_replicas(host_count)
    candidates = [[RowSource(node, ShardRows(shard, schema, 0, 0)) for node in replicas[shard]] for shard in shard_ids]
    hosts = {name: name for name in map(str, range(host_count))}
    groups = group_sources(candidates, hosts, row_count, slot_count=1, controller_id="")
    return [[source.rows.shard_id for source in group] for group in groups]


def group_delta_shards(shard_ids: list[int], host_count: int) -> list[list[int]]:
    replicas = _place_replicas(host_count)
    return list(cover_shards({shard_id: replicas[shard_id] for shard_id in sorted(shard_ids)}).values())


@cache
def _place_replicas(host_count: int) -> dict[int, tuple[str, ...]]:
    nodes = {name: NodeRecord(node_id=name, address="", host_id=name) for name in map(str, range(host_count))}
    planner = ReplicaPlanner(nodes, {}, nodes, ())
    planner.add_shards(range(host_count))
    return planner.replicas
