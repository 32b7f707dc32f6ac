"""The files of a history. Each is a Parquet table named KIND.RUN.HOST.parquet. Times are Unix seconds."""

import socket
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet


def write_records(directory: Path, kind: str, run: str, records: pa.Table | Sequence[dict[str, Any]]) -> None:
    """Replace this host's file atomically, adding the columns `run` and `host`."""
    table = records if isinstance(records, pa.Table) else pa.Table.from_struct_array(pa.array(records))
    host = socket.gethostname()
    table = table.append_column("run", pa.repeat(run, len(table))).append_column("host", pa.repeat(host, len(table)))
    directory.mkdir(parents=True, exist_ok=True)
    temporary_file = directory / f".{kind}.{run}.{host}"
    pyarrow.parquet.write_table(table, temporary_file, compression="zstd")
    temporary_file.replace(directory / f"{kind}.{run}.{host}.parquet")


class History:
    """One DuckDB table per kind of record. Of several files with one name, the last directory's is read."""

    def __init__(self, directories: Sequence[Path]) -> None:
        files = {path.name: str(path) for directory in directories for path in directory.rglob("*.*.parquet")}
        self.kinds = {name.split(".")[0] for name in files}
        self.database = duckdb.connect(config={"threads": 4})
        for kind in self.kinds:
            paths = [path for name, path in files.items() if name.startswith(f"{kind}.")]
            self.database.read_parquet(paths, union_by_name=True).create(kind)

    def read_table(self, sql: str, **parameters: Any) -> pa.Table:
        return self.database.sql(sql, params=parameters or None).to_arrow_table()

    def read_row(self, sql: str, **parameters: Any) -> dict[str, Any]:
        return self.read_table(sql, **parameters).to_pylist()[0]
