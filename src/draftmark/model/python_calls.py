"""Calls from a kernel to Python. numba's object mode would compile a function in each process."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from draftmark.model.vectors import compile_intrinsic


@compile_intrinsic
def call_python(typing_context: Any, function_id: Any, number: Any, array: Any) -> Any:
    """Call the Python function with the id `function_id`, with `number` and the address and size of `array`.

    Return whether its result is True. An exception that it raises is dropped.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        api, items = context.get_python_api(builder), context.make_array(array)(context, builder, arguments[2])
        integers = arguments[1], builder.ptrtoint(items.data, arguments[1].type), items.nitems
        gil_state, layout = api.gil_ensure(), context.insert_const_string(builder.module, "LLL")
        function_type = ir.FunctionType(api.pyobj, [api.pyobj, api.cstring], var_arg=True)
        call_function = cgutils.get_or_insert_function(builder.module, function_type, "PyObject_CallFunction")
        result = builder.call(call_function, [builder.inttoptr(arguments[0], api.pyobj), layout, *integers])
        is_true = builder.icmp_unsigned("==", result, api.get_c_object("_Py_TrueStruct"))
        api.err_clear()
        api.decref(result)
        api.gil_release(gil_state)
        return is_true

    return types.boolean(types.int64, types.int64, array), generate_code
