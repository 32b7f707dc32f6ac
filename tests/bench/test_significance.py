import numpy as np
import pyarrow as pa
import pytest

from draftmark.bench.significance import compute_p_value, run_coverage_tests, select_failed_tests


def compute_sample_p_value(coverages, confidence):
    return compute_p_value(len(coverages), np.mean(coverages), np.std(coverages, ddof=1), confidence)


@pytest.mark.parametrize("confidence", [0.95, 0.99])
@pytest.mark.parametrize("cell_count", [1, 3, 200])
def test_calibrated_intervals_are_rejected_at_most_at_the_significance_level(confidence, cell_count):
    samples = np.random.default_rng(1).binomial(cell_count, confidence, (2000, 100)) / cell_count
    assert np.mean([compute_sample_p_value(sample, confidence) < 0.05 for sample in samples]) <= 0.05


@pytest.mark.parametrize("coverages", [[0] * 20 + [1] * 80, [0.9, 0.94] * 50])
def test_whole_and_partial_misses_are_detected(coverages):
    assert compute_sample_p_value(coverages, 0.95) < 1e-6


def test_only_classes_with_100_answered_queries_are_tested():
    cells = pa.Table.from_pylist(
        [
            {"query_class": name, "query_index": index, "is_refused": name == "refused" and index == 0}
            | {
                "size_band": "<100",
                "confidence": 0.95,
                "cell_count": 1000 if index % 2 else 1,
                "is_covered": index % 2 == 1,
            }
            for name in ("answered", "refused")
            for index in range(100)
        ]
    )
    assert [(test["query_class"], test["query_cover"]) for test in run_coverage_tests(cells)] == [("answered", 50)]


def test_p_values_are_corrected_for_the_number_of_tests():
    tests = [{"p_value": 0.01}] + [{"p_value": 1}] * 9
    assert (select_failed_tests(tests[:4]), select_failed_tests(tests)) == (tests[:1], [])
