"""Compilation settings shared by the model kernels."""

from typing import Any

from numba.extending import register_jitable

from draftmark.process.kernel_cache import create_kernel_decorator

# Without reference counting, passing and slicing arrays costs nothing, but no array can be allocated.
# The fast-math flags allow vectorized sums but keep infinities, which encode NULL.
_HOT_OPTIONS = {"error_model": "numpy", "fastmath": {"reassoc", "contract", "nsz"}, "_nrt": False}

compile_kernel: Any = create_kernel_decorator(error_model="numpy", no_cfunc_wrapper=True)
compile_hot_kernel: Any = create_kernel_decorator(no_cfunc_wrapper=True, **_HOT_OPTIONS)
# For functions that only kernels call: they get no Python wrapper and no copy per literal argument.
compile_helper: Any = register_jitable(forceinline=True, no_cfunc_wrapper=True, **_HOT_OPTIONS)
compile_callee: Any = register_jitable(no_cfunc_wrapper=True, **_HOT_OPTIONS)  # A large helper with several callers.
