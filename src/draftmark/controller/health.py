"""What the published view says about training and model files, for the status and for administration."""

from typing import Literal

from draftmark.controller.view import (
    VIEW_KEY,
    ModelKind,
    TableView,
    ViewManifest,
    ViewRecord,
    decode_manifest,
    decode_view,
)
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.copies import can_copy_after_stop
from draftmark.coordinator.topology import Topology
from draftmark.replication.survey import Survey
from draftmark.storage.model_files import FileReference
from draftmark.storage.model_transfer import MIN_COPY_COUNT, FileDownload

TrainingState = Literal["ok", "coarsened", "retraining", "behind", "rebuilding", "stuck"]


def assess_training(table: TableView) -> tuple[TrainingState, str | None]:
    """Return the table's most severe state, and its description."""
    for version in table.list_versions():
        if version.training_error is not None:
            return "stuck", version.training_error
    if table.uncounted_start is not None:
        return "behind", "inserts are refused until the shards have looked up the primary keys of the new rows"
    for version in table.list_versions():
        if version.is_behind:
            row_count = sum(
                each.rows.row_count for each in version.models if each.kind is ModelKind.DELTA and not each.file
            )
            return "behind", f"inserts are refused until {row_count:,} new rows have a model"
    if table.rebuilding_row_count:
        return "rebuilding", f"the models of {table.rebuilding_row_count:,} rows are being rebuilt"
    if table.successor is not None:
        row_count = sum(model.rows.row_count for model in table.successor.models)
        return "retraining", (
            f"{table.successor.rebuilding_row_count:,} of {row_count:,} rows still need new models; "
            "the current models answer until then"
        )
    if table.coarsening is not None:
        cause = f"the table has over {table.coarsening.max_key_count:,} keys (max_table_key_count)"
        if table.coarsening.omitted_keys_per_row:
            cause = "the keys of all tables exceeded model_budget_bytes and the table had the most"
        names = ", ".join(table.coarsening.omitted_columns)
        return "coarsened", f"{cause}, so its models treat these group columns as ordinary columns: {names}"
    return "ok", None


def list_under_replicated_shards(survey: Survey, topology: Topology, manifest: ViewManifest) -> list[int]:
    """A model can cover the rows of any shard, so all count while a model file has a single copy and could have two.

    All count too while nodes are down, and one more stop would leave too few to copy the coordinator's records.
    """
    up_ids = {node_id for node_id in topology.nodes if survey.reports.get(node_id)}
    if 3 <= len(up_ids) < len(topology.nodes) and not can_copy_after_stop(topology, up_ids):
        return sorted(topology.shards)
    required_count = min(MIN_COPY_COUNT, sum(not topology.nodes[node_id].is_draining for node_id in up_ids))
    # A file without holders is on any node. The shards of a holder that is down count by themselves.
    if any(0 < len(file.holders) < required_count for file in manifest.iterate_files()):
        return sorted(topology.shards)
    return survey.list_under_replicated_shards(topology)


async def fetch_manifest(context: ProcessContext, view: ViewRecord) -> ViewManifest:
    return decode_manifest(await FileDownload(context, view.manifest).fetch_content())


async def read_published_manifest(context: ProcessContext) -> ViewManifest:
    return (await _read_view(context))[0]


async def count_dependent_files(context: ProcessContext, node_id: str) -> int:
    """Return the number of published files that would have too few copies without the draining node `node_id`."""
    active_ids = {node.node_id for node in context.topology.nodes.values() if not node.is_draining}
    required_count = min(MIN_COPY_COUNT, len(active_ids))
    _, files = await _read_view(context)
    return sum(node_id in file.holders and len(active_ids & set(file.holders)) < required_count for file in files)


async def _read_view(context: ProcessContext) -> tuple[ViewManifest, list[FileReference]]:
    entry = await context.coordinator.read_entry(VIEW_KEY)
    if entry is None:
        return ViewManifest(), []
    view = decode_view(entry.value, ViewRecord)
    manifest = await fetch_manifest(context, view)
    return manifest, [view.manifest, *manifest.iterate_files()]
