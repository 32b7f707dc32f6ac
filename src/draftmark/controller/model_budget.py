"""Divides the gateways' model budget among the tables. The largest tables are limited first."""

from collections.abc import Mapping

from draftmark.catalog.schema import TableSchema
from draftmark.controller.view import ViewManifest
from draftmark.model.fitting.settings import FittingSettings

FILE_SHARE = 1 / 8  # Of the budget. A gateway holds the decoded files, which are about this much larger.


def compute_table_limits(
    budget_bytes: int, schemas: Mapping[str, TableSchema], manifest: ViewManifest
) -> dict[str, int]:
    """Return by table id the most bytes of all model files, for the tables whose default sizes do not fit.

    Sampling rates follow these limits, and must not depend on a random draw. So the files' actual sizes are not used.
    """
    raw_share = FittingSettings().file_share
    demands = {
        table_id: raw_share * schemas[table_id].raw_row_bytes * table.row_count
        for table_id, table in manifest.tables.items()
        if table_id in schemas
    }
    pending, available_bytes = sorted(demands, key=demands.__getitem__, reverse=True), FILE_SHARE * budget_bytes
    while pending and demands[pending[-1]] * len(pending) <= available_bytes:
        available_bytes -= demands[pending.pop()]
    return {table_id: max(1, int(available_bytes / len(pending))) for table_id in pending}
