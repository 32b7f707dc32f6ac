"""Holds up to 16 moments of a row in vector registers, and updates grids with them. No address is checked."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import models, register_model

from draftmark.model.vectors import compile_intrinsic

VECTOR_LENGTH = 4


class _MomentsType(types.Type):
    def __init__(self, vector_count: int) -> None:
        self.vector_count = vector_count
        super().__init__(f"Moments({vector_count})")


@register_model(_MomentsType)
class _MomentsModel(models.PrimitiveModel):
    def __init__(self, manager: Any, moments_type: _MomentsType) -> None:
        factor = 2 - moments_type.vector_count % 2  # A pair of vectors is one cache line, and one AVX-512 register.
        register_type = ir.VectorType(ir.DoubleType(), factor * VECTOR_LENGTH)
        super().__init__(manager, moments_type, ir.ArrayType(register_type, moments_type.vector_count // factor))


def _locate_registers(builder: Any, address: Any, array_type: Any) -> list[Any]:
    first = builder.inttoptr(address, array_type.element.as_pointer())
    return [builder.gep(first, [ir.IntType(32)(index)]) for index in range(array_type.count)]


@compile_intrinsic
def load_moments(typing_context: Any, address: Any, vector_count: Any) -> Any:
    """Return the float64 moments at `address`, in which NaN is NULL. `vector_count` is a constant."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        moments = context.get_value_type(signature.return_type)(None)
        for index, pointer in enumerate(_locate_registers(builder, arguments[0], moments.type)):
            moments = builder.insert_value(moments, builder.load(pointer, align=8), index)
        return moments

    if isinstance(vector_count, types.IntegerLiteral):
        return _MomentsType(vector_count.literal_value)(types.int64, vector_count), generate_code
    return None


def _define_update(combine: Any) -> Any:
    """Return an intrinsic that replaces each vector at `address` with `combine(builder, it, that of moments)`."""

    @compile_intrinsic
    def update_moments(typing_context: Any, address: Any, moments: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
            for index, pointer in enumerate(_locate_registers(builder, arguments[0], arguments[1].type)):
                old, new = builder.load(pointer, align=8), builder.extract_value(arguments[1], index)
                builder.store(combine(builder, old, new), pointer, align=8)

        return types.void(types.int64, moments), generate_code

    return update_moments


def _add_values(builder: Any, old: Any, new: Any) -> Any:
    return builder.fadd(old, builder.select(builder.fcmp_ordered("==", new, new), new, new.type(None)))


add_moments = _define_update(_add_values)
lower_moments = _define_update(lambda builder, old, new: builder.select(builder.fcmp_ordered("<", new, old), new, old))
raise_moments = _define_update(lambda builder, old, new: builder.select(builder.fcmp_ordered(">", new, old), new, old))
