"""Vector operations on VECTOR_LENGTH moments of a row, in which NaN is NULL. Indices are flat and unchecked."""

from typing import Any

from llvmlite import ir
from numba import types

from draftmark.model.vectors import compile_intrinsic

VECTOR_LENGTH = 4
_VECTOR = ir.VectorType(ir.DoubleType(), VECTOR_LENGTH)


def _define_update(combine: Any) -> Any:
    """Return an intrinsic that replaces a vector of `target` with `combine(builder, it, a vector of source)`."""

    @compile_intrinsic
    def update_vector(typing_context: Any, target: Any, target_index: Any, source: Any, source_index: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
            def locate_vector(position: int) -> Any:
                data = context.make_array(signature.args[position])(context, builder, arguments[position]).data
                return builder.bitcast(builder.gep(data, [arguments[position + 1]]), _VECTOR.as_pointer())

            address = locate_vector(0)
            old, new = builder.load(address, align=8), builder.load(locate_vector(2), align=8)
            builder.store(combine(builder, old, new), address, align=8)

        return types.void(target, types.int64, source, types.int64), generate_code

    return update_vector


def _add_values(builder: Any, old: Any, new: Any) -> Any:
    return builder.fadd(old, builder.select(builder.fcmp_ordered("==", new, new), new, _VECTOR(None)))


add_vector = _define_update(_add_values)
lower_vector = _define_update(lambda builder, old, new: builder.select(builder.fcmp_ordered("<", new, old), new, old))
raise_vector = _define_update(lambda builder, old, new: builder.select(builder.fcmp_ordered(">", new, old), new, old))
