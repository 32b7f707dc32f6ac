"""Ids of a result's groups, by which a client matches the rows of two answers to one query, whatever it selects."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.concurrency.query_budget import charge_bytes
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.evaluation.frames import Frame
from draftmark.sql.expressions import Constant
from draftmark.sql.planning.plan import AggregateScan, Concatenation, ListedRows, Regroup, Series, Stage, WindowScan

_ID_BYTES_PER_KEY = 100  # Beyond the copies of its text.


def request_group_ids(stage: Stage, group_ids: tuple[str, ...] | None) -> Stage:
    """Make `stage` return ids. With `group_ids`, it lists those groups, regardless of HAVING, LIMIT and OFFSET."""
    source = stage.source
    if group_ids is not None:
        stage = Stage(source, stage.outputs, stage.names, is_grouped=stage.is_grouped, subqueries=stage.subqueries)
    if isinstance(source, Stage):
        return replace(stage, source=request_group_ids(source, group_ids))
    if isinstance(source, Concatenation):
        branches = []
        for index, branch in enumerate(source.branches):
            prefix = _format_prefix(index)
            branch_ids = group_ids and tuple(item[len(prefix) :] for item in group_ids if item.startswith(prefix))
            branches.append(request_group_ids(branch, branch_ids))
        return replace(stage, source=Concatenation(tuple(branches)))
    if isinstance(source, WindowScan):  # Its values depend on all rows of its source.
        listed = None if group_ids is None else _select_without_windows(source, group_ids)
        source = replace(source, source=request_group_ids(source.source, None), listed_groups=listed)
    if isinstance(source, AggregateScan | Regroup | WindowScan | ListedRows | Series):
        return replace(stage, source=source, assigns_group_ids=True, group_ids=group_ids)
    if group_ids is not None:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "group_ids requires a query that aggregates")
    return stage


def _select_without_windows(scan: WindowScan, group_ids: tuple[str, ...]) -> Stage:
    stage = request_group_ids(scan.source, group_ids)
    return replace(stage, outputs=(*stage.outputs, *(Constant(None, call.type) for call in scan.calls)))


def _format_prefix(branch_index: int) -> str:
    return f"{branch_index}/"


def prefix_group_ids(frame: Frame, branch_index: int) -> Frame:
    """Make the ids of one branch of a Concatenation differ from those of the others."""
    return (
        frame if frame.group_ids is None else replace(frame, group_ids=_format_prefix(branch_index) + frame.group_ids)
    )


def _encode_ids(frame: Frame, key_count: int) -> np.ndarray:
    """An id has the text of each group key, after its length."""
    ids = pa.repeat("", frame.row_count)
    for column in frame.columns[:key_count]:
        keys = column.estimate
        charge_bytes(3 * keys.nbytes + _ID_BYTES_PER_KEY * len(keys), "the group ids")
        texts = (pc.add(keys, 0.0) if pa.types.is_floating(keys.type) else keys).cast(pa.string())  # -0.0 becomes 0.0.
        part = pc.binary_join_element_wise(pc.binary_length(texts).cast(pa.string()), texts, ":")
        ids = pc.binary_join_element_wise(ids, part.fill_null("-"), "")
    return ids.to_numpy(zero_copy_only=False)


def assign_group_ids(stage: Stage, frame: Frame) -> Frame:
    """`frame` is the source of `stage`."""
    if isinstance(source := stage.source, AggregateScan | Regroup):
        key_count = source.key_count if isinstance(source, Regroup) else len(source.keys)
        frame = replace(frame, group_ids=_encode_ids(frame, key_count))
    elif isinstance(source, ListedRows | Series):
        frame = replace(frame, group_ids=np.arange(frame.row_count).astype(str).astype(object))
    if stage.group_ids is None or frame.group_ids is None:
        return frame
    is_kept = pc.is_in(pa.array(frame.group_ids, pa.string()), pa.array(stage.group_ids, pa.string()))
    return frame.take_rows(np.flatnonzero(is_kept), stage.output_slot_indices)
