import numpy as np
import pytest

from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure
from tests.model.model_helpers import infer_table, list_misses
from tests.model.model_sets import sample_model


@pytest.mark.parametrize("sign", [1, -1])
def test_percentiles_cover_where_the_sample_rate_depends_on_the_value(sign):
    """Only the first fifth of the rows is sampled, and it holds the percentile."""
    schema, rows = infer_table({"site": np.arange(200_000) % 20, "x": sign * (1e6 + np.arange(200_000))}, "site")
    aggregation = Aggregation(And(), (ColumnKey("site"),), (Measure("percentile", "x", fraction=0.5 - 0.4 * sign),))
    exact_model, miss_count = sample_model(schema, rows[40_000:], 1.0), 0
    for seed in range(20):
        model_set = ModelSet(schema, [sample_model(schema, rows[:40_000], 0.1, seed), exact_model])
        miss_count += len(list_misses(model_set, rows, aggregation)[0])
    assert miss_count <= 0.05 * 20 * 20
