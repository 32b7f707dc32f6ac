"""The result of one statement."""

from dataclasses import dataclass, field
from typing import Any

import msgspec
import pyarrow as pa


@dataclass(frozen=True)
class Answer:
    """Each aggregate column `A` comes with `A_low` and `A_high`, whose indices are `bound_indices`.

    A grouped or DISTINCT result ends with the boolean column `may_be_empty`, at `may_be_empty_index`.
    """

    table: pa.Table = field(repr=False)
    command: str
    watermark: str
    status: str
    confidence: float
    lagging_shards: dict[str, str | None]
    max_error_met: bool
    rows_scanned: int
    retained_since: str | None
    bound_indices: tuple[int, ...]
    may_be_empty_index: int | None = None
    now: str | None = None
    group_ids: list[str] | None = None
    schema_id: str | None = None
    rows_watermark: str | None = None

    @property
    def columns(self) -> list[str]:
        return self.table.column_names

    @property
    def rows(self) -> list[tuple[Any, ...]]:
        return list(zip(*(column.to_pylist() for column in self.table.columns), strict=True))

    def to_arrow(self) -> pa.Table:
        return self.table

    def to_pandas(self) -> Any:
        """An integer column with NULLs is float64, unless that would round a value; it is then the nullable Int64."""
        # Arrow chooses conversions by name, and outputs can share one.
        frame = self.table.rename_columns(list(map(str, range(self.table.num_columns)))).to_pandas()
        for name, values in zip(frame.columns, self.table.columns, strict=True):
            if pa.types.is_integer(values.type) and values.null_count and (frame[name].abs() >= 2**53).any():
                frame[name] = values.to_pandas(integer_object_nulls=True).astype("Int64")
        frame.columns = self.columns
        return frame


def decode_answer(body: bytes) -> Answer:
    table = pa.ipc.open_stream(body).read_all()
    fields = {name.decode(): value.decode() for name, value in table.schema.metadata.items()}
    return Answer(
        table=table,
        command=fields["command"],
        watermark=fields["watermark"],
        status=fields["status"],
        confidence=float(fields["confidence"]),
        lagging_shards=msgspec.json.decode(fields["lagging_shards"]),
        max_error_met=msgspec.json.decode(fields["max_error_met"]),
        rows_scanned=int(fields["rows_scanned"]),
        retained_since=fields.get("retained_since"),
        bound_indices=tuple(msgspec.json.decode(fields["bound_indices"])),
        may_be_empty_index=msgspec.json.decode(fields.get("may_be_empty_index", "null")),
        now=fields.get("now"),
        group_ids=msgspec.json.decode(fields.get("group_ids", "null")),
        schema_id=fields.get("schema_id"),
        rows_watermark=fields.get("rows_watermark"),
    )
