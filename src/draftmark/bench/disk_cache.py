"""Arrow tables that benchmarks keep on disk between runs."""

import tempfile
from pathlib import Path

import pyarrow as pa

CACHE_DIRECTORY = Path.home() / ".cache" / "draftmark"


def write_cached_table(path: Path, table: pa.Table, compression: str | None) -> None:
    """Write an Arrow stream atomically, since concurrent runs share the cache."""
    path.parent.mkdir(parents=True, exist_ok=True)
    options = pa.ipc.IpcWriteOptions(compression=compression, use_threads=False)
    with (
        tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file,
        pa.ipc.new_stream(file, table.schema, options=options) as writer,
    ):
        writer.write_table(table)
    Path(file.name).replace(path)
