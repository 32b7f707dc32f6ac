import pytest

from tests.model.test_precision import create_filtered_cells, describe_total, estimate_counts


def test_cells_without_bins_share_their_error_beside_many_precise_cells():
    cells, totals, predictor = create_filtered_cells(2000)
    cells["feature_count"][1000:], totals[1000:, 1:] = 1, 0
    intervals = [describe_total(25_000, 100)] * 1000 + [describe_total(30_000, 1000)] * 1000
    assert estimate_counts(cells, totals, predictor, intervals)[-1] == pytest.approx(30_000, rel=0.002)
