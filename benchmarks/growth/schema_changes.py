"""Runs each schema change on a table under ingest, and checks every acknowledged batch exactly after each."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from draftmark.client import Client
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.insert_result import InsertResult

_AMOUNTS = np.arange(5000)
_AMOUNT_SUM = int(_AMOUNTS.sum())
_INSERT_INTERVAL_S = 0.1


class SchemaCycle:
    def __init__(self, client: Client, table_name: str) -> None:
        self._client = client
        self._table_name = table_name
        self._batch_ids = itertools.count()
        self._results: dict[int, InsertResult] = {}
        self._deleted_ids: set[int] = set()
        self._filled_ids: dict[str, int | None] = {}  # By added column, the only batch with values in it.
        self._durations_s: dict[str, float] = {}

    def run_changes(self) -> dict[str, float]:
        """Return each statement's duration."""
        columns = "batch BIGINT, lane TEXT, carrier TEXT, amount BIGINT"
        self._client.query(f"CREATE TABLE {self._table_name} ({columns}) WITH (group_columns = 'lane')")
        self._insert_batch()
        stopping = threading.Event()
        with ThreadPoolExecutor(1) as executor:
            ingest = executor.submit(self._insert_batches, stopping)
            try:
                self._change_table()
            finally:
                stopping.set()
            ingest.result()
        self._client.query(f"DROP TABLE {self._table_name}")
        return self._durations_s

    def _change_table(self) -> None:
        self._run_statement("ALTER TABLE {} ADD COLUMN extra BIGINT")
        self._filled_ids = {"renamed": self._insert_batch("extra")}
        self._run_statement("ALTER TABLE {} RENAME COLUMN extra TO renamed")
        self._filled_ids["extra"] = None
        self._run_statement("ALTER TABLE {} ADD extra BIGINT")
        self._filled_ids = {"extra": self._insert_batch("extra")}
        self._run_statement("ALTER TABLE {} DROP COLUMN renamed")
        self._filled_ids["renamed"] = None
        self._run_statement("ALTER TABLE {} ADD COLUMN renamed BIGINT")
        self._run_statement("ALTER TABLE {} SET (group_columns = 'lane, carrier')")
        self._run_statement("ALTER TABLE {0} RENAME TO {0}_renamed", name_suffix="_renamed")
        self._deleted_ids.add(0)
        self._run_statement("DELETE FROM {} WHERE batch = 0")
        self._run_statement("ALTER TABLE {} SET (retention = '10 seconds')")
        self._run_statement("OPTIMIZE TABLE {}")
        self._run_statement("ALTER TABLE {} RESET (retention)")

    def _run_statement(self, template: str, name_suffix: str = "") -> None:
        start_s = time.monotonic()
        self._client.query(template.format(self._table_name))
        self._durations_s[template.format("t")] = round(time.monotonic() - start_s, 1)
        self._table_name += name_suffix
        self._verify_batches()

    def _insert_batches(self, stopping: threading.Event) -> None:
        while not stopping.wait(_INSERT_INTERVAL_S):
            try:
                self._insert_batch()
            except DraftmarkError as error:
                if error.code is not ErrorCode.UNKNOWN_TABLE:  # RENAME TO is in progress.
                    raise

    def _insert_batch(self, *added_names: str) -> int:
        batch_id = next(self._batch_ids)
        columns = {"lane": (_AMOUNTS % 97).astype(str), "carrier": (_AMOUNTS % 7).astype(str)}
        columns |= {"batch": np.full_like(_AMOUNTS, batch_id)} | dict.fromkeys(("amount", *added_names), _AMOUNTS)
        self._results[batch_id] = self._client.insert(self._table_name, pa.table(columns))
        return batch_id

    def _verify_batches(self) -> None:
        results = dict(self._results)
        sums = ", ".join(f"SUM({name}) AS {name}" for name in ("amount", *self._filled_ids))
        sql = f"SELECT batch, COUNT(*) AS row_count, {sums} FROM {self._table_name} GROUP BY batch"
        answer = self._client.query(sql, mode="exact")
        assert answer.status == "complete", f"{sql}: status={answer.status}"
        rows = answer.table.select(["row_count", "amount", *self._filled_ids]).to_pylist()
        rows_by_id = dict(zip(answer.table["batch"].to_pylist(), rows, strict=True))
        for batch_id, result in results.items():
            if batch_id in self._deleted_ids or result.watermark <= (answer.retained_since or ""):
                assert batch_id not in rows_by_id, f"{sql}: batch {batch_id} is deleted or expired, but present"
            elif result.first_watermark > (answer.retained_since or ""):
                expected = {name: _AMOUNT_SUM if key == batch_id else None for name, key in self._filled_ids.items()}
                expected |= {"row_count": len(_AMOUNTS), "amount": _AMOUNT_SUM}
                assert rows_by_id.get(batch_id) == expected, f"{sql}: batch {batch_id} is {rows_by_id.get(batch_id)}"
