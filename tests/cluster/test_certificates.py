import asyncio
import socket
from datetime import timedelta

import pytest

from draftmark.cluster import certificates
from draftmark.cluster.certificates import issue_certificate, select_certified_name
from draftmark.errors import DraftmarkError
from draftmark.process.tls import reload_certificates
from draftmark.rpc import Method, RpcClient, RpcServer

ECHO = Method("echo", str, str)


def test_advertised_name_is_one_that_the_certificate_covers(tmp_path, monkeypatch):
    monkeypatch.setattr(socket, "getfqdn", lambda name: f"{name}.pool.example" if name == "b" else name)
    tls = issue_certificate(tmp_path, tmp_path, ["a.example", "*.pool.example", "10.0.0.3"])
    assert [select_certified_name(tls, name, True) for name in ("A", "b")] == ["a.example", "b.pool.example"]
    assert select_certified_name(tls, "10.0.0.3", False) == "10.0.0.3"
    for name, can_qualify in (("a", False), ("c", True)):
        with pytest.raises(DraftmarkError, match=f"valid for a.example, .* connect to {name}; pass"):
            select_certified_name(tls, name, can_qualify)


def test_mismatched_certificate_is_logged_once_and_replaced_by_a_reload(tmp_path, caplog):
    tls = issue_certificate(tmp_path, tmp_path, ["other.example"])

    async def call_server(port):
        client = RpcClient("secret", tls, check_interval_s=15)
        try:
            return await client.call(f"127.0.0.1:{port}", ECHO, "text", 60)
        finally:
            await client.close()

    async def run():
        server = RpcServer("secret", tls)
        server.register(ECHO, lambda text: asyncio.sleep(0, text))
        port = await server.start("127.0.0.1", 0)
        for _ in range(5):
            with pytest.raises(DraftmarkError, match="mismatch"):
                await call_server(port)
        assert 1 <= caplog.text.count("the certificate of 127.0.0.1 was rejected: IP address mismatch") < 5
        issue_certificate(tmp_path, tmp_path, ["127.0.0.1"])
        reload_certificates()
        assert await call_server(port) == "text"
        key = tls.key_file.read_bytes()
        tls.key_file.write_bytes((tmp_path / "ca-key.pem").read_bytes())
        reload_certificates()
        tls.key_file.write_bytes(key)
        assert "keeping the previous certificate" in caplog.text and await call_server(port) == "text"
        await server.close()

    asyncio.run(run())


@pytest.mark.parametrize("has_expired", [False, True])
def test_renewal_extends_the_ca_and_stays_valid_for_peers_that_trust_the_earlier_one(
    tmp_path, monkeypatch, has_expired
):
    def issue(name):
        return issue_certificate(tmp_path, tmp_path / name, ["127.0.0.1"])

    async def run():
        with monkeypatch.context() as patches:
            patches.setattr(certificates, "_VALIDITY", timedelta(hours=-1 if has_expired else 1))
            server, client = (
                RpcServer("secret", issue("server")),
                RpcClient("secret", issue("client"), check_interval_s=15),
            )
        server.register(ECHO, lambda text: asyncio.sleep(0, text))
        port = await server.start("127.0.0.1", 0)
        assert issue("server").ca_file.read_bytes() != (tmp_path / "client" / "ca.pem").read_bytes()
        if has_expired:
            issue("client")
        reload_certificates()
        assert await client.call(f"127.0.0.1:{port}", ECHO, "text", 60) == "text"
        await client.close()
        await server.close()

    asyncio.run(run())
