"""Which failures of S3 a backup or a restore retries, against a server on loopback that only fails."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from draftmark.errors import DraftmarkError
from draftmark.process import s3_client
from draftmark.storage.backup_location import BackupLocation


@pytest.mark.parametrize(
    ("status", "code", "is_retryable"),
    [
        (0, "", True),
        (400, "RequestTimeout", True),
        (429, "", True),
        (500, "InternalError", True),
        (502, "", True),
        (503, "SlowDown", True),
        (503, "XMinioServerNotInitialized", True),
        (504, "", True),
        (400, "ExpiredToken", False),
        (403, "AccessDenied", False),
        (501, "NotImplemented", False),
    ],
)
def test_only_transient_errors_are_retryable(monkeypatch, status, code, is_retryable):
    class Handler(BaseHTTPRequestHandler):
        def send_failure(self):
            """With the status 0, it closes the connection."""
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if status:
                body = f"<Error><Code>{code}</Code><Message>failure</Message></Error>".encode() if code else b""
                self.send_response(status)
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

        do_GET = do_POST = do_PUT = send_failure

        def log_message(self, *_):
            pass

    monkeypatch.setattr(s3_client, "_RETRY_COUNT", 1)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        options = {"endpoint_override": f"http://127.0.0.1:{server.server_port}", "region": "us-east-1"}
        location = BackupLocation("bucket/daily", (*options.items(), ("access_key", "a"), ("secret_key", "b")))
        for operation in (location.list_files, lambda: location.write_file("name", b"content")):
            with pytest.raises(DraftmarkError) as raised:
                operation()
            assert raised.value.retryable == is_retryable, raised.value
        server.shutdown()
