"""The catalog process: reads requests from standard input until the gateway closes it."""

import resource
import signal
import sys

import msgspec

from draftmark.protocols.postgres.catalog.database import CatalogDatabase
from draftmark.protocols.postgres.catalog.messages import QUERY_TIMEOUT_S, CatalogRequest, CatalogResponse, encode_frame
from draftmark.protocols.postgres.errors import PostgresError

MAX_MEMORY_BYTES = 1 << 30


def serve_requests() -> None:
    database = CatalogDatabase()
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    while prefix := sys.stdin.buffer.read(4):
        request = msgspec.msgpack.decode(sys.stdin.buffer.read(int.from_bytes(prefix)), type=CatalogRequest)
        signal.alarm(QUERY_TIMEOUT_S)  # The default action ends the process, whatever code is running.
        try:
            response = database.run_query(request)
        except PostgresError as error:
            response = CatalogResponse(error=(error.state, error.message))
        signal.alarm(0)
        sys.stdout.buffer.write(encode_frame(response))
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    serve_requests()
