"""Runs nodes with their own host ids on one machine: python -m benchmarks.scale.hosts FIRST COUNT PORT OPTION...

Each is `draftmark node OPTION...` with the host id `hostINDEX`, for INDEX from FIRST. They are forks of this process,
so they share the pages of the code and the kernels. One that exits stays down.
"""

import os
import sys
from contextlib import suppress
from functools import partial

import draftmark.node.server  # noqa: F401 (the forks share it)
from draftmark.cli.main import main
from draftmark.cluster.kernels import compile_all_kernels
from draftmark.cluster.runtime import SERVER_ENVIRONMENT, fork_process


def run_node(host_index: int, port: int, options: list[str]) -> None:
    os.setsid()  # Linux divides the CPU evenly among sessions.
    arguments = ["node", "--host-id", f"host{host_index}", "--port", str(port), *options]
    sys.orig_argv = [sys.executable, "-m", "draftmark", *arguments]  # A node that must restart executes this.
    main(arguments)


def run_hosts(first_index: int, host_count: int, first_port: int, options: list[str]) -> None:
    """Print each host id and its pid, and wait until all nodes have exited."""
    compile_all_kernels()
    for offset in range(host_count):
        pid = fork_process(partial(run_node, first_index + offset, first_port + offset, options))
        print(f"host{first_index + offset} {pid}", flush=True)
    with suppress(ChildProcessError):
        while True:
            pid, status = os.wait()
            print(f"pid {pid} exited with status {os.waitstatus_to_exitcode(status)}", flush=True)


if __name__ == "__main__":
    if not SERVER_ENVIRONMENT.keys() <= os.environ.keys():
        os.execve(sys.executable, sys.orig_argv, SERVER_ENVIRONMENT | os.environ)
    run_hosts(int(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:])
