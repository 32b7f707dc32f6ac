"""The warm-up must reach every signature of the jobs, or a tick would wait seconds for the compiler."""

import subprocess
import sys
from pathlib import Path

_SCRIPT = """
from numba.core.dispatcher import Dispatcher
from draftmark.cluster.kernels import compile_all_kernels
from tests.model import test_job_steps as steps

def refuse_compilation(kernel, *arguments):
    raise AssertionError(f"{kernel} needs the new signature {[kernel.typeof_pyval(each) for each in arguments]}")

compile_all_kernels()
Dispatcher._compile_for_args, steps.check_synopsis = refuse_compilation, lambda *_: None
for name in steps.TABLES:
    steps.test_files_of_every_job_describe_exactly_their_rows(name)
for has_plan in (False, True):
    steps.test_rows_may_have_columns_that_the_plan_and_older_files_lack(has_plan)
steps.test_plan_without_pilot_rows_fits_any_rows_and_expires_at_once()
"""


def test_no_job_compiles_a_kernel_after_the_warmup():
    result = subprocess.run(
        [sys.executable, "-c", _SCRIPT], cwd=Path(__file__).parents[2], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr[-3000:]
