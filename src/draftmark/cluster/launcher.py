"""`python -m draftmark.cluster.launcher DIRECTORY`: forks the processes named on standard input, then exits.

It is a separate interpreter because the caller may have threads, which a fork would not survive.
"""

import os
import sys
from functools import partial

from draftmark.cluster.credentials import get_tls_config, read_secret_file
from draftmark.cluster.directory import LOOPBACK_HOST, ClusterDirectory, Layout
from draftmark.cluster.runtime import ServerConfig, fork_process, preload_modules, run_configured_server, run_server
from draftmark.coordinator.embedded_server import EmbeddedServer


def launch_processes(directory: ClusterDirectory, names: list[str]) -> None:
    caller_pid = os.getppid()
    layout = directory.read_layout()
    configs: dict[str, ServerConfig] = {}
    for name in names:
        if name in layout.nodes:
            configs[name] = directory.get_node_config(layout, name)
        elif name in layout.gateways:
            configs[name] = directory.get_gateway_config(layout, name)
    if configs:
        preload_modules(configs.values())
    os.setsid()
    for name in names:
        if os.getppid() != caller_pid:
            return  # The caller was killed and its lock is gone, so `cluster down` may have run already.
        for path in (directory.get_log_file(name), directory.get_pid_file(name)):
            path.parent.mkdir(exist_ok=True)
        pid_descriptor = directory.lock_pid_file(name)
        pid = fork_process(partial(_run_process, directory, layout, name, configs.get(name), pid_descriptor))
        os.pwrite(pid_descriptor, str(pid).encode(), 0)
        os.close(pid_descriptor)


def _run_process(
    directory: ClusterDirectory, layout: Layout, name: str, config: ServerConfig | None, pid_descriptor: int
) -> None:
    os.pwrite(pid_descriptor, str(os.getpid()).encode(), 0)  # In case the launcher is killed before it does so.
    # Linux's autogroup divides the CPU evenly among sessions. Nodes that shared one had the weight of a single
    # gateway, and their deltas and windows fell behind; see journal/steady-state.md.
    os.setsid()
    os.chdir(directory.path)
    log_file = directory.get_log_file(name)
    with open(os.devnull) as null_input, open(log_file, "a") as output:
        for source, target in ((null_input, sys.stdin), (output, sys.stdout), (output, sys.stderr)):
            os.dup2(source.fileno(), target.fileno())
    if config is not None:
        run_configured_server(config, log_file)
    elif layout.coordinator == "embedded":
        run_server(name, partial(_serve_embedded_coordinator, directory, layout, name), log_file)
    else:
        os.set_inheritable(pid_descriptor, True)
        os.execvpe("etcd", _build_etcd_arguments(directory, layout, name), {"GOMAXPROCS": "4", **os.environ})


async def _serve_embedded_coordinator(directory: ClusterDirectory, layout: Layout, name: str) -> None:
    data_directory = directory.get_data_directory(name)
    data_directory.mkdir(exist_ok=True)
    server = EmbeddedServer(data_directory / "coordinator.sqlite")
    await server.serve(LOOPBACK_HOST, layout.coordinators[name][0], read_secret_file(directory.secret_file))


def _build_etcd_arguments(directory: ClusterDirectory, layout: Layout, name: str) -> list[str]:
    """Both ports require a client certificate, because every user of the host can reach loopback ports."""
    client_url, peer_url = (f"https://{LOOPBACK_HOST}:{port}" for port in layout.coordinators[name])
    peers = ",".join(f"{peer}=https://{LOOPBACK_HOST}:{ports[1]}" for peer, ports in layout.coordinators.items())
    tls = get_tls_config(directory.etcd_tls_directory)
    options: dict[str, object] = {
        "name": name,
        "data-dir": directory.get_data_directory(name),
        "listen-client-urls": client_url,
        "advertise-client-urls": client_url,
        "listen-peer-urls": peer_url,
        "initial-advertise-peer-urls": peer_url,
        "initial-cluster": peers,
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "5m",
        "snapshot-count": 10_000,
        "pre-vote": "true",
        "logger": "zap",
        "log-level": "warn",
    }
    for prefix in ("", "peer-"):
        options[f"{prefix}cert-file"] = tls.certificate_file
        options[f"{prefix}key-file"] = tls.key_file
        options[f"{prefix}trusted-ca-file"] = tls.ca_file
        options[f"{prefix}client-cert-auth"] = "true"
    return ["etcd", *(f"--{option}={value}" for option, value in options.items())]


if __name__ == "__main__":
    os.umask(0o077)
    launch_processes(ClusterDirectory(sys.argv[1]), sys.stdin.read().split())
