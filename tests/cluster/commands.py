import socket
import subprocess
import sys
from contextlib import suppress

from draftmark.cluster.processes import allocate_ports


def run_command(*arguments, expected_status=0):
    result = subprocess.run([sys.executable, "-m", "draftmark", *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    return result.stdout + result.stderr


def allocate_port_range(port_count):
    """Return the first of `port_count` consecutive free ports."""
    while True:
        (first_port,) = allocate_ports(1)
        with suppress(OSError):
            for port in range(first_port, first_port + port_count):
                socket.create_server(("127.0.0.1", port)).close()
            return first_port
