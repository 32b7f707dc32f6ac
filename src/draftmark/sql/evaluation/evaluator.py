"""Evaluates expressions over a frame, in chunks of a bounded memory and time."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, count, islice
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.arrays.table_sizes import measure_decoded_array
from draftmark.concurrency.query_budget import ByteScope, charge_bytes
from draftmark.errors import DraftmarkError
from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import WIDE_INTEGER_TYPE, encode_groups
from draftmark.sql.evaluation.chunks import ResultT, charge_chunk, get_chunk, map_chunks
from draftmark.sql.evaluation.frame_types import convert_to_floats, unify_array_types
from draftmark.sql.evaluation.frames import (
    Frame,
    build_exact_interval,
    concatenate_intervals,
    fill_mask,
    is_exact_interval,
)
from draftmark.sql.evaluation.interval_arithmetic import (
    OBJECT_BYTES,
    compute_truth,
    evaluate_chunk,
    measure_loaded_texts,
    store_chunk,
)
from draftmark.sql.evaluation.vectors import (
    Vector,
    load_interval,
)
from draftmark.sql.expressions import (
    INTEGER_TYPES,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    build_unsupported_error,
    walk_expression,
)


def _map_vectors(expression: Expression, frame: Frame, convert: Callable[[Vector], ResultT]) -> Iterator[ResultT]:
    """Yield `convert` of the value of `expression`, for consecutive ranges of rows. Every evaluation starts here."""
    slot_indices: set[int] = set()

    def evaluate_range(start: int, stop: int) -> ResultT:
        rows = frame
        if stop - start < frame.row_count:
            if not slot_indices:
                slot_indices.update(node.index for node in walk_expression(expression) if type(node) is Slot)
            rows = frame.slice_rows(start, stop, slot_indices)
        with np.errstate(all="ignore"):
            return convert(evaluate_chunk(expression, rows, fill_mask(rows.is_certain, rows.row_count)))

    return map_chunks(evaluate_range, frame.row_count)


def _concatenate_chunks(chunks: Iterable[Interval], sql_type: SqlType) -> Interval:
    intervals = []
    for interval in chunks:
        if sql_type is SqlType.TEXT:
            charge_chunk(measure_loaded_texts(interval), "the texts")
        intervals.append(interval)
    if len(intervals) == 1:
        return intervals[0]
    with ByteScope():
        if sql_type is SqlType.TEXT:
            charge_bytes(sum(map(measure_loaded_texts, intervals)), "the texts")
        return concatenate_intervals(intervals, _unify_chunk_types)


def _unify_chunk_types(arrays: list[pa.Array]) -> list[pa.Array]:
    """Like `store_vector` for a single chunk, use floats if no decimal type has all digits."""
    data_type = next((each.type for each in arrays if each.null_count < len(each)), arrays[0].type)
    arrays = [each if each.null_count < len(each) else pa.nulls(len(each), data_type) for each in arrays]
    try:
        return unify_array_types(arrays)
    except DraftmarkError:
        return list(map(convert_to_floats, arrays))


def evaluate_vector(expression: Expression, frame: Frame) -> Vector:
    def convert_vector(vector: Vector) -> Any:
        return vector if len(vector.values) == frame.row_count else store_chunk(vector, expression.type)

    if type(expression) is Slot:
        interval = frame.columns[expression.index]
    elif type(first := next(chunks := _map_vectors(expression, frame, convert_vector))) is Vector:
        return first
    else:
        interval = _concatenate_chunks(chain([first], chunks), expression.type)
    if expression.type is SqlType.TEXT:
        charge_bytes(measure_loaded_texts(interval) + OBJECT_BYTES * frame.row_count, "the texts")
    return load_interval(interval, expression.type)


def evaluate_texts(expression: Expression, frame: Frame) -> pa.DictionaryArray:
    """Evaluate a text over exact columns. The result holds each distinct text once."""
    codes: defaultdict[str, int] = defaultdict(count().__next__)
    parts = []

    def charge_vector(vector: Vector) -> Vector:
        get_chunk().add_text_step(lambda: 0)
        return vector

    for vector in _map_vectors(expression, frame, charge_vector):
        known_count, indices = len(codes), np.zeros(len(vector.values), np.int32)
        indices[~vector.is_null] = np.fromiter(map(codes.__getitem__, vector.values[~vector.is_null]), np.int32)
        new_texts = list(islice(reversed(codes), len(codes) - known_count))
        charge_chunk(2 * sum(map(len, new_texts)) + OBJECT_BYTES * len(new_texts), "the texts")
        parts.append(pa.array(indices, mask=vector.is_null if vector.is_null.any() else None))
    return pa.DictionaryArray.from_arrays(pa.concat_arrays(parts), pa.array(list(codes), pa.string()), safe=False)


def _require_distinct(call: Call, frame: Frame) -> Interval:
    """Return the first argument, unless the second one, from which it follows, has one value for several labels."""
    result = evaluate_expression(call.arguments[0], frame)
    values = (
        result if call.arguments[1] is call.arguments[0] else evaluate_expression(call.arguments[1], frame)
    ).estimate
    labels = evaluate_expression(call.arguments[2], frame).estimate
    if len(encode_groups([values], len(values))[1]) < len(encode_groups([labels], len(labels))[1]):
        hint = "it rounds several buckets or values to one result; group by those instead"
        raise build_unsupported_error("on these rows, this GROUP BY expression", hint)
    return result


def _unscale_large_integers(interval: Interval, scale: int) -> Interval | None:
    """Move the decimal point without rounding. Return None for estimates that float64 holds to their last digit."""
    parts = [interval.estimate] if is_exact_interval(interval) else [interval.estimate, interval.low, interval.high]
    if len(parts) > 1 and all(abs(value or 0) < 10**14 for value in pc.min_max(parts[0]).as_py().values()):
        return None
    parts = [part.cast(WIDE_INTEGER_TYPE).view(pa.decimal128(WIDE_INTEGER_TYPE.precision, scale)) for part in parts]
    return (
        build_exact_interval(parts[0])
        if len(parts) == 1
        else Interval(parts[0], parts[1], parts[2], interval.may_be_null)
    )


def evaluate_expression(expression: Expression, frame: Frame) -> Interval:
    if type(expression) is Slot:
        return frame.columns[expression.index]
    if type(expression) is Call and expression.name == "unscale":
        slot = expression.arguments[0]
        if (
            type(slot) is Slot
            and slot.type in INTEGER_TYPES
            and (interval := _unscale_large_integers(frame.columns[slot.index], expression.parameter))
        ):
            return interval
    if type(expression) is Constant and expression.type is SqlType.TEXT and expression.value is not None:
        text = pa.scalar(expression.value, pa.string())
        charge_bytes(frame.row_count * text.as_buffer().size, "the texts")
        return build_exact_interval(pa.repeat(text, frame.row_count))
    if type(expression) is Call and expression.name == "require_distinct":
        return _require_distinct(expression, frame)
    chunks = _map_vectors(expression, frame, lambda vector: store_chunk(vector, expression.type))
    return _concatenate_chunks(chunks, expression.type)


def _measure_concatenation(expression: Expression, frame: Frame) -> int | None:
    """Return the bytes of a concatenation of constants and columns. Return None for other texts, or with a NULL."""
    if type(expression) is Constant and expression.value is not None:
        return frame.row_count * len(expression.value)
    if type(expression) is Slot and not (texts := frame.columns[expression.index].estimate).null_count:
        return measure_decoded_array(texts) if pa.types.is_dictionary(texts.type) else texts.nbytes
    if type(expression) is Call and expression.name == "||":
        sizes = [_measure_concatenation(argument, frame) for argument in expression.arguments]
        return None if None in sizes else sum(filter(None, sizes))
    return None


def check_concatenation_bytes(expressions: Iterable[Expression], frame: Frame) -> None:
    """Refuse `expressions` before any is evaluated, if their concatenations alone exceed the query's memory."""
    if calls := [each for each in expressions if type(each) is Call and each.name == "||"]:
        with ByteScope():
            charge_bytes(sum(_measure_concatenation(call, frame) or 0 for call in calls), "the texts")


def evaluate_condition(condition: Expression, frame: Frame) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return where `condition` is true: by the estimates, certainly and possibly."""
    parts = list(_map_vectors(condition, frame, compute_truth))
    if len(parts) == 1:
        return parts[0]
    is_true, is_always_true, can_be_true = map(np.concatenate, zip(*parts, strict=True))
    return is_true, is_always_true, can_be_true
