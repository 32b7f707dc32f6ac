"""Mostly NULL columns on many hosts."""

import numpy as np
import pyarrow as pa

from tests.model.local_table import LocalTable
from tests.model.model_helpers import draw_zipf, encode_text, infer_table

ROW_COUNT, HOST_COUNT = 400_000, 64


def test_mostly_null_column_stays_independent_of_the_others():
    random = np.random.default_rng(1)
    columns = {
        "account": encode_text(draw_zipf(random, 300, ROW_COUNT)),
        "channel": encode_text(draw_zipf(random, 6, ROW_COUNT)),
        "claim": random.pareto(1.1, ROW_COUNT),
        "profit": random.standard_t(1.5, ROW_COUNT),
        "refund": pa.array(random.lognormal(3, 2, ROW_COUNT), mask=random.random(ROW_COUNT) > 0.005),
    }
    table = LocalTable.train(*infer_table(columns, "account", "channel"), HOST_COUNT)
    statements = [
        f"SELECT channel, COUNT(*) FROM events WHERE {refunds} AND {condition} GROUP BY 1"
        for condition in ("profit > 0.25", "profit BETWEEN -0.5 AND 0.3", "claim < 0.5", "claim > 2")
        for refunds in ("refund < 8", "refund > 30")
    ]
    table.assert_each_cell_covers(*statements)
    for cell in table.list_cells(*statements):
        assert abs(cell.estimate - cell.expected) < 4 * np.sqrt(cell.expected), cell
