import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from draftmark.process import kernel_cache

_KERNEL_SOURCE = """
from draftmark.constants import FACTOR
from draftmark.process.kernel_cache import create_kernel_decorator

@create_kernel_decorator()
def scale_value(value):
    return value * FACTOR
"""
_SCRIPT = "from draftmark.kernel import scale_value as k; print(k(10), len(k.stats.cache_hits))"


@pytest.fixture
def package_directory(tmp_path):
    directory = tmp_path / "draftmark"
    (directory / "process").mkdir(parents=True)
    shutil.copy(kernel_cache.__file__, directory / "process")
    for name, source in {"__init__": "", "kernel": _KERNEL_SOURCE, "constants": "FACTOR = 2"}.items():
        (directory / f"{name}.py").write_text(source)
    return directory


def run_kernel(package_directory: Path, user_cache_directory: Path):
    """Return the kernel's result and its number of cache hits."""
    environment = os.environ | {"XDG_CACHE_HOME": str(user_cache_directory), "NUMBA_CACHE_DIR": ""}
    output = subprocess.check_output([sys.executable, "-Bc", _SCRIPT], cwd=package_directory.parent, env=environment)
    return tuple(map(int, output.split()))


def test_editing_an_imported_module_replaces_the_cached_kernel(package_directory, tmp_path):
    assert [run_kernel(package_directory, tmp_path) for _ in range(2)] == [(20, 0), (20, 1)]
    (package_directory / "constants.py").write_text("FACTOR = 3")
    assert run_kernel(package_directory, tmp_path) == (30, 0)
    assert len(list(package_directory.rglob("*.nbi"))) == 1


def test_unwritable_package_uses_the_user_cache_or_none(package_directory, tmp_path):
    (package_directory / "__pycache__").touch()  # Unlike permissions, a file in its way also stops root.
    assert [run_kernel(package_directory, tmp_path / "cache") for _ in range(2)] == [(20, 0), (20, 1)]
    assert run_kernel(package_directory, package_directory / "__pycache__") == (20, 0)


@pytest.mark.parametrize(("suffix", "size_bytes"), [("nbi", 0), ("nbi", 40), ("nbc", 0), ("nbc", 500)])
def test_truncated_file_is_compiled_again(package_directory, tmp_path, suffix, size_bytes):
    run_kernel(package_directory, tmp_path)
    os.truncate(next(package_directory.rglob(f"*.{suffix}")), size_bytes)
    assert [run_kernel(package_directory, tmp_path) for _ in range(2)] == [(20, 0), (20, 1)]
