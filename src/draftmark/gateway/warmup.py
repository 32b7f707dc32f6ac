"""Queries that a gateway runs before it serves, so that its first users do not build the models' lookup tables."""

import logging
import time
from collections.abc import Iterable

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.errors import DraftmarkError
from draftmark.gateway.served_view import ServedView
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure

MAX_WARMUP_DURATION_S = 2.0

_MAX_SUMMED_COLUMN_COUNT = 8

logger = logging.getLogger(__name__)


def warm_up_models(view: ServedView, schemas: Iterable[TableSchema]) -> None:
    """Aggregate each table by each group column, the largest table first, until MAX_WARMUP_DURATION_S has passed."""
    deadline = time.monotonic() + MAX_WARMUP_DURATION_S
    for schema in sorted(schemas, key=view.count_rows, reverse=True):
        names = [
            column.name for column in schema.columns if column.storage_type in (StorageType.BIGINT, StorageType.DOUBLE)
        ]
        measures = (Measure("count"), *(Measure("sum", name) for name in names[:_MAX_SUMMED_COLUMN_COUNT]))
        for keys in ((), *((ColumnKey(name),) for name in schema.group_columns)):
            if time.monotonic() > deadline:
                return
            try:
                view.get_model_set(schema).estimate_groups(Aggregation(And(), keys, measures), 0.95)
            except Exception as error:  # One table must not keep the gateway from serving the others.
                is_unexpected = not isinstance(error, DraftmarkError)
                logger.info("a warm-up query of table %s failed: %s", schema.name, error, exc_info=is_unexpected)
