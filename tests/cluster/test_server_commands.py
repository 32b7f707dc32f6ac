"""`draftmark node`, `draftmark gateway` and the options that they share with `draftmark cluster`."""

import json
import ssl
import subprocess
import sys
import time
from contextlib import ExitStack

import httpx
import pytest
from click.testing import CliRunner

from draftmark.cli.main import main
from tests.cluster.commands import allocate_port_range, run_command
from tests.coordinator.servers import run_coordinator_servers


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("cluster up --directory new --nodes 0", "node count is 0"),
        ("cluster up --directory new --set no_such_setting=1", "unknown setting"),
        ("cluster up --directory new --set controller_timeout_s=0", "controller_timeout_s"),
        ("cluster down --directory missing", "holds no cluster"),
        ("cluster restart-node --directory missing node-0", "holds no cluster"),
        ("cluster status", "--directory"),
        ("cluster create-credentials --output-directory out ../escape", "host names"),
        ("node --data-directory d --coordinator 127.0.0.1:1 --secret-file short", "at least 16"),
        ("node --data-directory d --coordinator a:1,b:1 --secret-file secret", "http://"),
        ("node --data-directory d --coordinator 127.0.0.1:1 --secret-file secret --tls-directory .", "cannot load"),
        ("node --data-directory d --coordinator 127.0.0.1:1 --secret-file secret --listen-host 0.0.0.0", "plaintext"),
        (
            "gateway --cache-directory d --coordinator 127.0.0.1:1 --secret-file secret --token-file secret "
            "--listen-host ::",
            "plaintext",
        ),
    ],
)
def test_bad_arguments_are_refused_with_the_cause(arguments, cause, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    monkeypatch.setattr("draftmark.cli.serve._run_in_server_environment", lambda *_: pytest.fail("the server started"))
    (tmp_path / "short").write_text("short")
    (tmp_path / "secret").write_text("s" * 32)
    result = CliRunner().invoke(main, arguments.split())
    assert result.exit_code in (1, 2) and cause in result.output


def test_cluster_on_given_etcd_endpoints_with_tls(tmp_path):
    credentials = tmp_path / "credentials"
    run_command("cluster", "create-credentials", "--output-directory", credentials, "127.0.0.1")
    tls_directory = credentials / "hosts" / "127.0.0.1"
    port = allocate_port_range(5)
    (tmp_path / "etcd").mkdir()
    with run_coordinator_servers(tmp_path / "etcd", "etcd") as etcd, ExitStack() as stack:
        options = [
            *("--coordinator", ",".join(etcd.config.coordinator.endpoints)),
            *("--coordinator-tls-directory", etcd.directory.etcd_tls_directory),
            *("--secret-file", credentials / "secret", "--tls-directory", tls_directory),
        ]
        run_command("cluster", "settings", *options, "--set", "initial_node_count=3")
        servers = []
        for arguments in (
            ["node", "--data-directory", tmp_path / "nodes", "--count", 3, "--port", port],
            [
                *("gateway", "--cache-directory", tmp_path / "cache", "--token-file", credentials / "token"),
                *("--http-port", port + 3, "--postgres-port", port + 4),
            ],
        ):
            command = [sys.executable, "-m", "draftmark", *map(str, [*arguments, *options])]
            servers.append(stack.enter_context(subprocess.Popen(command)))
            stack.callback(servers[-1].terminate)
        http = httpx.Client(
            base_url=f"https://127.0.0.1:{port + 3}",
            headers={"Authorization": f"Bearer {(credentials / 'token').read_text().strip()}"},
            verify=ssl.create_default_context(cafile=tls_directory / "ca.pem"),
            trust_env=False,
            timeout=60,
        )
        stack.enter_context(http)
        deadline = time.monotonic() + 300
        while True:
            try:
                http.post("/v1/query", json={"sql": "CREATE TABLE events (amount BIGINT)"}).raise_for_status()
                break
            except httpx.ConnectError:
                assert time.monotonic() < deadline and all(server.poll() is None for server in servers)
                time.sleep(0.2)
        headers = {"Content-Type": "text/csv"}
        http.post("/v1/tables/events/rows", content="amount\n1\n2\n", headers=headers).raise_for_status()
        answer = http.post("/v1/query", json={"sql": "SELECT SUM(amount) FROM events", "mode": "exact"}).json()
        assert answer["rows"] == [[3, 3, 3]]
        assert json.loads(run_command("cluster", "status", *options, "--json"))["shard_count"] == 3
    assert [server.returncode for server in servers] == [0, 0]
