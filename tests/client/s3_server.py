"""A temporary MinIO server on loopback."""

import asyncio
import secrets
import shutil
import socket
import subprocess
import sys
from contextlib import contextmanager, suppress

import httpx
import pyarrow.fs
import pytest

from tests.waiting import wait_until


@contextmanager
def serve_s3(directory, monkeypatch):
    """Yield the server's file system, and point the environment at it so that no other host is contacted."""
    program = shutil.which("minio", path=f"{sys.prefix}/minio/bin") or shutil.which("minio")
    if not program:
        pytest.skip("minio is not installed; run scripts/setup --dev with micromamba on PATH")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    url, password = f"http://{address}", secrets.token_hex(16)
    for name, value in {
        "AWS_ENDPOINT_URL": url,
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "tester",
        "AWS_SECRET_ACCESS_KEY": password,
        "AWS_EC2_METADATA_DISABLED": "true",
    }.items():
        monkeypatch.setenv(name, value)

    def is_ready():
        with suppress(httpx.TransportError):
            return httpx.get(f"{url}/minio/health/cluster", trust_env=False).is_success

    environment = {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": password, "HOME": str(directory)}
    environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    with subprocess.Popen(
        [program, "server", "--quiet", "--address", address, directory / "s3"], env=environment
    ) as server:
        try:
            asyncio.run(wait_until(is_ready))
            yield pyarrow.fs.S3FileSystem(endpoint_override=url, allow_bucket_creation=True)
        finally:
            server.kill()
