"""What the recorded inserts imply about the rows of one table at any watermark."""

from typing import NamedTuple

import numpy as np

from tests.faults.dataset import BUCKET_COUNT, LANES, Statement
from tests.faults.history import History, Query

_AFTER_ALL_WATERMARKS = "9999"


class BatchBounds(NamedTuple):
    """Masks over batch ids."""

    is_required: np.ndarray  # An answer must cover all of these batches.
    is_allowed: np.ndarray  # An answer may cover rows of only these.


class TableLedger:
    """Arrays are indexed by batch id. A batch that was never acknowledged is allowed, and never required."""

    def __init__(self, history: History, table: str) -> None:
        inserts = [insert for insert in history.inserts if insert.table == table and not insert.is_conflict]
        self.batch_count = max((insert.batch_id + 1 for insert in inserts), default=0)
        summaries = [history.header.dataset.summarize_batch(table, batch_id) for batch_id in range(self.batch_count)]
        self.row_counts = np.array([summary.row_count for summary in summaries], np.int64)
        self.checksums = np.array([summary.checksum for summary in summaries], np.int64)
        self._totals = np.array([summary.totals for summary in summaries]).reshape(-1, len(LANES) * BUCKET_COUNT * 2)
        self._summed_totals: dict[bytes, np.ndarray] = {}
        self.sent_s = np.full(self.batch_count, np.inf)  # Of the first attempt that may have stored rows.
        self.acknowledged_s = np.full(self.batch_count, np.inf)
        self.first_watermarks = np.full(self.batch_count, "", "U27")
        self.watermarks = np.full(self.batch_count, _AFTER_ALL_WATERMARKS, "U27")
        for insert in inserts:
            batch_id = insert.batch_id
            if insert.http_status != 429:
                self.sent_s[batch_id] = min(self.sent_s[batch_id], insert.sent_s)
            if insert.http_status == 200 and insert.received_s < self.acknowledged_s[batch_id]:
                self.acknowledged_s[batch_id] = insert.received_s
                self.first_watermarks[batch_id] = insert.body["first_watermark"]
                self.watermarks[batch_id] = insert.body["watermark"]

    def get_batch_bounds(self, answer: Query) -> BatchBounds:
        watermark = answer.body["watermark"]
        covered_watermark = min([watermark, *(value or "" for value in answer.body["lagging_shards"].values())])
        is_allowed = (self.first_watermarks <= watermark) & (self.sent_s < answer.received_s)
        is_whole, is_expired = self.get_retention_masks(answer)
        return BatchBounds((self.watermarks <= covered_watermark) & is_whole, is_allowed & ~is_expired)

    def get_retention_masks(self, answer: Query) -> tuple[np.ndarray, np.ndarray]:
        """Return the batches with all rows after the answer's `retained_since`, and those with none."""
        if (retained_since := answer.body.get("retained_since")) is None:
            return np.ones(self.batch_count, bool), np.zeros(self.batch_count, bool)
        return self.first_watermarks > retained_since, self.watermarks <= retained_since

    def find_omitted_batches(self, watermark: str, acknowledged_before_s: float) -> np.ndarray:
        return np.flatnonzero((self.acknowledged_s < acknowledged_before_s) & (self.watermarks > watermark))

    def sum_lanes(self, statement: Statement, batch_mask: np.ndarray) -> np.ndarray:
        """Return the row count and the sum of cost, per lane, of the matching rows of the selected batches."""
        key = np.packbits(batch_mask).tobytes()
        if key not in self._summed_totals:
            totals = np.einsum("b,bc->c", batch_mask.astype(float), self._totals)
            self._summed_totals[key] = totals.reshape(len(LANES), BUCKET_COUNT, 2)
        buckets = slice(statement.low, statement.high) if statement.kind == "filtered" else slice(None)
        return self._summed_totals[key][:, buckets].sum(axis=1)
