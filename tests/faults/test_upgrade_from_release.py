"""The rolling upgrade from the previous release, whose source comes from the repository's history."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from draftmark.process.formats import FORMAT_VERSION
from tests.faults.local_cluster import ClusterCommands
from tests.faults.test_rolling_upgrade import check_upgrade

RELEASE_COMMIT = "d04d47b9"  # Version 0.5.0.


@pytest.mark.timeout(1500)  # The release compiles its kernels first.
def test_promises_hold_through_an_upgrade_from_the_previous_release(tmp_path, monkeypatch):
    command = ["git", "archive", RELEASE_COMMIT, "src"]
    archive = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True)
    if archive.returncode:
        pytest.skip(f"this checkout lacks commit {RELEASE_COMMIT}")
    subprocess.run(["tar", "-x"], cwd=tmp_path, input=archive.stdout, check=True)
    environment = dict(os.environ)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "src"), prepend=os.pathsep)
    compilation = "from draftmark.cluster.kernels import compile_all_kernels; compile_all_kernels()"
    subprocess.run([sys.executable, "-c", compilation], check=True)
    check_upgrade(
        tmp_path, lambda directory: ClusterCommands([f"--directory={directory}"], environment), FORMAT_VERSION
    )
