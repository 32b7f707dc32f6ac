"""A temporary PostgreSQL server on loopback."""

import os
import secrets
import shutil
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

from draftmark.cluster.processes import allocate_ports


@contextmanager
def run_postgres():
    """Yield the URL of an empty database."""
    installations = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    assert installations, "the PostgreSQL server is not installed; run scripts/setup --dev"
    user = "postgres" if os.geteuid() == 0 else None  # The server refuses to run as root.
    password = secrets.token_hex(16)
    with tempfile.TemporaryDirectory(prefix="draftmark-postgres-") as directory:

        def run_program(name, *arguments):
            command = [installations[-1].with_name(name), "--pgdata=data", *arguments]
            subprocess.run(command, cwd=directory, user=user, check=True, stdout=subprocess.DEVNULL)

        Path(directory, "password").write_text(password)
        for path in (directory, Path(directory, "password")) if user else ():
            shutil.chown(path, user)
        locale = ("--encoding=UTF8", "--locale=C", "--lc-ctype=C.UTF-8")
        run_program("initdb", "--no-sync", "--username=oracle", "--auth=scram-sha-256", "--pwfile=password", *locale)
        (port,) = allocate_ports(1)
        options = f"-h 127.0.0.1 -p {port} -k '' -c fsync=off -c jit=off"
        run_program("pg_ctl", "--log=log", "--options", options, "start")
        try:
            yield f"postgresql://oracle:{password}@127.0.0.1:{port}/postgres"
        finally:
            run_program("pg_ctl", "--mode=fast", "stop")
