"""An error in the callback of a pass's kernel reaches the caller, and the kernel's arrays are freed."""

import gc
import sys
import tracemalloc

import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.estimation import passes
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.time_extents import EXTENT
from draftmark.sql.aggregation import Aggregation, ColumnKey, Measure, Or, RangeCondition
from tests.model.model_helpers import SCHEMA, generate_rows
from tests.model.model_sets import sample_model


@pytest.mark.parametrize("failing_call_index", [0, 1])
def test_timeout_between_scans_is_raised_and_leaks_nothing(monkeypatch, failing_call_index):
    model_set = ModelSet(SCHEMA, [sample_model(SCHEMA, generate_rows(1, 12_000), 0.3)])
    predicate = Or((RangeCondition("weight", ((50.0, None),)), RangeCondition("pieces", ((2, None),))))
    aggregation, calls = Aggregation(predicate, (ColumnKey("lane"),), (Measure("sum", "weight"),)), []

    def check_budget():
        calls.append(None)
        if len(calls) > failing_call_index:
            raise DraftmarkError(ErrorCode.TIMEOUT, "the query was cancelled")

    def count_bytes_after_queries(query_count):
        for _ in range(query_count):
            calls.clear()
            with pytest.raises(DraftmarkError, match="cancelled"):
                model_set.estimate_groups(aggregation, 0.95)
            assert len(calls) == failing_call_index + 1
        gc.collect()
        sys._clear_type_cache()  # It keeps up to 4,096 of the attribute names that numba creates in each call.
        return tracemalloc.get_traced_memory()[0]

    monkeypatch.setattr(passes, "check_budget", check_budget)
    count_bytes_after_queries(2)
    tracemalloc.start()
    try:
        first_bytes = count_bytes_after_queries(10)
        assert count_bytes_after_queries(100) - first_bytes < 100 * EXTENT.itemsize
    finally:
        tracemalloc.stop()
