"""A data set as a feed with duplicates and corrections. Its rows gain the columns `event_id` and `version`."""

from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.bench.generator import RowGenerator, convert_to_sql_types, format_create_table

FeedKind = Literal["keyed", "unkeyed"]  # Whether the table has a primary key.

DUPLICATE_SHARE, CORRECTION_SHARE = 0.015, 0.03
_MAX_DUPLICATE_AGE_ROW_COUNT = 1_000_000
_CORRECTION_FACTOR = 1.25


def format_create_feed_table(generator: RowGenerator, kind: FeedKind) -> str:
    schema, definitions = generator.schema, ["event_id BIGINT", "version BIGINT"]
    if kind == "unkeyed":
        return format_create_table(schema, definitions)
    key = f"PRIMARY KEY ({schema.time_column}, event_id)"
    return format_create_table(schema, [*definitions, key], placement="", version_column="version")


def generate_feed_batch(generator: RowGenerator, first_row: int, row_count: int) -> pa.Table:
    """A duplicate repeats a recent event. A correction, of an event of any age, scales the last float column."""
    random, stop = np.random.default_rng([generator.seed, first_row]), first_row + row_count
    event_ids, draws = np.arange(first_row, stop), random.random(row_count)
    is_correction, is_duplicate = draws < CORRECTION_SHARE, draws >= 1 - DUPLICATE_SHARE
    event_ids[is_correction] = random.integers(0, stop, is_correction.sum())
    event_ids[is_duplicate] = random.integers(max(stop - _MAX_DUPLICATE_AGE_ROW_COUNT, 0), stop, is_duplicate.sum())
    rows = convert_to_sql_types(generator.schema, generator.generate_rows(event_ids))
    for index in [index for index, field in enumerate(rows.schema) if field.type == pa.float64()][-1:]:
        values = pc.multiply(rows[index], np.where(is_correction, _CORRECTION_FACTOR, 1.0))
        rows = rows.set_column(index, rows.field(index), values)
    return rows.append_column("event_id", pa.array(event_ids)).append_column("version", pa.array(is_correction * stop))
