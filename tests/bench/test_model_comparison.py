import numpy as np
import pandas as pd
import pytest

from benchmarks.model_comparison import Workload, score_estimator, summarize_scores
from benchmarks.streamed_truth import compute_streamed_truths
from draftmark.bench.query import Aggregate, BenchmarkQuery
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.scan.aggregate import merge_partials, scan_rows


@pytest.fixture(scope="module")
def workload(tmp_path_factory):
    return Workload("freight", 7, 300_001, cache_directory=tmp_path_factory.mktemp("cache"), thread_count=2)


class ScanningEstimator:
    """Answers exactly, or with `refuses_totals` only queries that have GROUP BY."""

    def __init__(self, workload, refuses_totals=False):
        self._schema, self._refuses_totals = workload.schema, refuses_totals
        self._rows = workload.generator.generate_batch(0, workload.generator.total_row_count)

    def estimate_groups(self, aggregation, confidence):
        if self._refuses_totals and not aggregation.group_keys:
            raise DraftmarkError(ErrorCode.NEEDS_EXACT, "no totals")
        return merge_partials(self._schema, aggregation, [scan_rows(self._schema, aggregation, [self._rows])])


def test_streamed_truths_equal_those_of_duckdb(workload):
    truths = compute_streamed_truths(workload.generator, workload.queries, thread_count=2)

    for query, actual, expected in zip(workload.queries, truths, workload.truths, strict=True):
        actual, expected = actual.sort_by("key"), expected.sort_by("key")
        assert actual.column_names == expected.column_names
        assert actual["key"].equals(expected["key"]), query.sql
        for name in expected.column_names[1:]:
            np.testing.assert_allclose(actual[name], expected[name], rtol=1e-10, atol=1e-7, err_msg=query.sql)


def test_streamed_truths_refuse_an_unsupported_condition(workload):
    query = BenchmarkQuery("total", workload.schema.name, (Aggregate("count"),), ("cost_usd > 5 OR weight_kg > 5",))

    with pytest.raises(ValueError, match="unsupported condition"):
        compute_streamed_truths(workload.generator, [query], thread_count=1)


def test_a_refused_query_is_neither_accurate_nor_certified_and_has_no_coverage(workload):
    scores = score_estimator(workload, ScanningEstimator(workload, refuses_totals=True), range(60))

    is_refused, has_large_cells = scores["refusal"] != "", scores["cells_10k"] > 0
    assert (is_refused & has_large_cells).any()
    expected_percentage = f"{100 * (~is_refused[has_large_cells]).mean():.1f}/"
    summary = summarize_scores(scores)
    for name in ("certified", "half_width", "within_2%"):
        assert summary[name].startswith(expected_percentage)
    assert summary["coverage"].startswith("100.0/")
    assert (summary["refused"], summary["missing"], summary["zero_width"]) == (is_refused.sum(), 0, 0)


def test_forked_processes_return_the_same_records(workload):
    estimator = ScanningEstimator(workload)

    serial, forked = (score_estimator(workload, estimator, [9, 2, 350], count) for count in (1, 2))

    pd.testing.assert_frame_equal(serial.drop(columns="cpu_ms"), forked.drop(columns="cpu_ms"))
