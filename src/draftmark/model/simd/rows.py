"""Operations on the short rows of float32 matrices, whose length is a power of two from 4 on. None checks bounds."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from draftmark.model.simd.lanes import broadcast_value, compile_inline, compile_intrinsic
from draftmark.model.simd.vector_memory import interleave_vectors

_WIDTH = 16


def _locate_floats(builder: Any, array: Any, index: Any, count: int) -> Any:
    return builder.bitcast(builder.gep(array.data, [index]), ir.VectorType(ir.FloatType(), count).as_pointer())


def _create_transposer(row_count: int) -> Any:
    @compile_intrinsic
    def transpose_tile(typing_context: Any, source: Any, target: Any, row: Any, column: Any) -> Any:
        """Transpose `row_count` rows and _WIDTH columns. With fewer than _WIDTH rows, `source` has no others."""

        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
            inputs, outputs = (context.make_array(signature.args[i])(context, builder, arguments[i]) for i in (0, 1))

            def locate_vector(array: Any, row: Any, offset: int, column: Any) -> Any:
                start = builder.mul(builder.add(row, row.type(offset)), builder.extract_value(array.shape, 1))
                return _locate_floats(builder, array, builder.add(start, column), _WIDTH)

            row, column = arguments[2:]
            vectors = [builder.load(locate_vector(inputs, row, offset, column), align=4) for offset in range(row_count)]
            for index, vector in enumerate(interleave_vectors(builder, vectors, row_count.bit_length() - 1)):
                builder.store(vector, locate_vector(outputs, column, index * _WIDTH // row_count, row), align=4)

        return types.void(source, target, types.int64, types.int64), generate_code

    return transpose_tile


def _create_merger(count: int) -> Any:
    @compile_intrinsic
    def merge_items(
        typing_context: Any, means: Any, left: Any, right: Any, share: Any, differences: Any, index: Any
    ) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
            source, target = (context.make_array(signature.args[i])(context, builder, arguments[i]) for i in (0, 4))
            addresses = [_locate_floats(builder, source, each, count) for each in arguments[1:3]]
            first, second = (builder.load(address, align=4) for address in addresses)
            difference = builder.fsub(first, second)
            builder.store(difference, _locate_floats(builder, target, arguments[5], count), align=4)
            change = builder.fmul(difference, broadcast_value(builder, arguments[3], count))
            builder.store(builder.fadd(second, change), addresses[1], align=4)

        return types.void(means, types.int64, types.int64, types.float32, differences, types.int64), generate_code

    return merge_items


_transpose_4_rows, _transpose_8_rows, _transpose_16_rows = map(_create_transposer, (4, 8, _WIDTH))
_merge_4_items, _merge_16_items = map(_create_merger, (4, _WIDTH))


@compile_inline
def transpose_matrix(source: np.ndarray, target: np.ndarray) -> None:
    row_count, column_count = source.shape
    for column in range(0, column_count - _WIDTH + 1, _WIDTH):
        if row_count == 4:
            _transpose_4_rows(source, target, 0, column)
        elif row_count == 8:
            _transpose_8_rows(source, target, 0, column)
        for row in range(0, row_count - _WIDTH + 1, _WIDTH):
            _transpose_16_rows(source, target, row, column)
    for column in range(column_count - column_count % _WIDTH, column_count):
        for row in range(row_count):
            target[column, row] = source[row, column]


@compile_inline
def merge_rows(
    means: np.ndarray, left: int, right: int, share: float, differences: np.ndarray, index: int, size: int
) -> None:
    """Write the row `left` of `means` less the row `right` to `differences`, and add `share` of that to `right`.

    `left`, `right` and `index` are the flat indices of rows of `size` items.
    """
    for item in range(0, size if size < _WIDTH else 0, 4):
        _merge_4_items(means, left + item, right + item, share, differences, index + item)
    for item in range(0, size - _WIDTH + 1, _WIDTH):
        _merge_16_items(means, left + item, right + item, share, differences, index + item)
