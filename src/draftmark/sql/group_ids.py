"""Ids of a result's groups, by which a client matches the rows of two answers to one query, whatever it selects."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.query_budget import charge_bytes
from draftmark.sql.frames import Frame
from draftmark.sql.plan import AggregateScan, Regroup, Stage

_ID_BYTES_PER_KEY = 100  # Beyond the copies of its text.


def request_group_ids(stage: Stage, group_ids: tuple[str, ...] | None) -> Stage:
    """Make `stage` return ids. With `group_ids`, it lists those groups, regardless of HAVING, LIMIT and OFFSET."""
    source = stage.source
    if group_ids is not None:
        stage = Stage(source, stage.outputs, stage.names, is_grouped=stage.is_grouped)
    if isinstance(source, Stage):
        return replace(stage, source=request_group_ids(source, group_ids))
    if isinstance(source, AggregateScan | Regroup):
        return replace(stage, assigns_group_ids=True, group_ids=group_ids)
    if group_ids is not None:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "group_ids requires a query that aggregates")
    return stage


def assign_group_ids(stage: Stage, frame: Frame) -> Frame:
    """An id has the text of each group key, after its length. `frame` is the source of `stage`."""
    source = stage.source
    assert isinstance(source, AggregateScan | Regroup)
    ids = pa.repeat("", frame.row_count)
    for column in frame.columns[: source.key_count if isinstance(source, Regroup) else len(source.key_cases)]:
        keys = column.estimate
        charge_bytes(3 * keys.nbytes + _ID_BYTES_PER_KEY * len(keys), "the group ids")
        texts = (pc.add(keys, 0.0) if pa.types.is_floating(keys.type) else keys).cast(pa.string())  # -0.0 becomes 0.0.
        part = pc.binary_join_element_wise(pc.binary_length(texts).cast(pa.string()), texts, ":")
        ids = pc.binary_join_element_wise(ids, part.fill_null("-"), "")
    frame = replace(frame, group_ids=ids.to_numpy(zero_copy_only=False))
    if stage.group_ids is None:
        return frame
    is_kept = pc.is_in(ids, pa.array(stage.group_ids, pa.string())).to_numpy(zero_copy_only=False)
    return frame.take_rows(np.flatnonzero(is_kept), stage.output_slot_indices)
