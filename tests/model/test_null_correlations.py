"""Mostly NULL columns on many hosts, each of which has at most a few values in a component."""

import numpy as np
import pyarrow as pa

from draftmark.model.model_set import ModelSet
from tests.model.local_table import LocalTable
from tests.model.model_helpers import compute_truth, draw_zipf, encode_text, infer_table, list_groups, train_model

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
    schema, rows = infer_table(columns, "account", "channel")
    table = LocalTable(schema, rows, ModelSet(schema, [train_model(schema, rows, HOST_COUNT)]))
    for condition in ("profit > 0.25", "profit BETWEEN -0.5 AND 0.3", "claim < 0.5", "claim > 2"):
        for refunds in ("refund < 8", "refund > 30"):
            sql = f"SELECT channel, COUNT(*) FROM events WHERE {refunds} AND {condition} GROUP BY 1"
            (aggregation,) = table.plan_query(sql).aggregations
            groups = list_groups(table.estimate_groups(aggregation, 0.95))
            for key, (count,) in compute_truth(schema, rows, aggregation).items():
                ((estimate, low, high),) = groups[key]
                assert low <= count <= high and abs(estimate - count) < 4 * np.sqrt(count), (sql, key)
