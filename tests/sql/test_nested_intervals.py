"""If every aggregation's bounds hold, so do those of a query that combines rows, groups or tables."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.sql.aggregation import GroupEstimates, Interval
from draftmark.sql.arrays import find_rows
from draftmark.sql.execution.model_aggregations import estimate_aggregation
from tests.sql.harness import SCHEMA, ExactSource, generate_rows, plan_query, run_query

FROM_ROWS = "FROM shipments WHERE weight > 5.4"
BY_LANE = f"{FROM_ROWS} GROUP BY lane"
JOINED = "FROM shipments LEFT JOIN lanes USING (lane) WHERE weight > 5.4"
TOTALS = f"SELECT lane, sum(cost) AS total {BY_LANE}"
WINDOWS = [
    "sum(cost) / lag(sum(cost)) OVER (ORDER BY lane)",
    "lead(count(*), 2) OVER (ORDER BY sum(cost)) + 1",
    "sum(sum(pieces)) OVER ()",
    "sum(sum(pieces)) OVER (ORDER BY lane)",
    "sum(sum(cost)) OVER (ORDER BY sum(cost) DESC)",
    "sum(count(*)) OVER (ORDER BY avg(cost) ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
    "avg(sum(cost)) OVER (ORDER BY lane ROWS 1 PRECEDING)",
    "count(*) OVER (PARTITION BY lane < 'L5')",
    "rank() OVER (PARTITION BY lane < 'L5' ORDER BY count(*) DESC)",
    "row_number() OVER (ORDER BY sum(cost) NULLS FIRST, lane)",
    "dense_rank() OVER (ORDER BY count(*) DESC)",
    "first_value(sum(cost)) OVER (ORDER BY count(*) DESC, lane)",
]
QUERIES = [
    *(f"SELECT lane, {window} AS v {BY_LANE} {having}" for window in WINDOWS for having in ("", "HAVING count(*) > 9")),
    f"SELECT lane, carrier, grouping(lane, carrier), sum(cost) AS v {FROM_ROWS} GROUP BY CUBE (lane, carrier)",
    f"SELECT lane, sum(cost) AS v {BY_LANE} UNION ALL SELECT 'all', count(*) / 2.0 {FROM_ROWS}",
    f"SELECT lane, sum(cost) / (SELECT sum(cost) {FROM_ROWS}) AS v {BY_LANE}",
    f"SELECT region, avg(cost) AS v {JOINED} GROUP BY 1",
    f"SELECT region, rate, carrier, count(DISTINCT lane) AS v {JOINED} GROUP BY 1, 2, 3",
    f"SELECT id, carrier, sum(cost) AS v {JOINED} GROUP BY 1, 2",
    f"SELECT sum(cost) AS v {FROM_ROWS} AND lane IN (SELECT lane FROM lanes WHERE region = 'West')",
    f"SELECT lane, count(DISTINCT carrier) FILTER (WHERE cost > 30) AS v {BY_LANE}",
    f"SELECT carrier, percentile_disc(0.3) WITHIN GROUP (ORDER BY pieces) AS v {FROM_ROWS} GROUP BY 1",
    "SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY cost DESC) AS v FROM shipments",
    f"SELECT sum(total) AS v FROM ({TOTALS} HAVING lane < 'L3' ORDER BY avg(weight) LIMIT 2) top",
    f"SELECT count(*) AS v FROM (SELECT rank() OVER (ORDER BY count(*) DESC) AS n {BY_LANE}) ranks WHERE n <= 8",
]


class UncertainSource(ExactSource):
    """Its estimates are those of all rows, and its bounds also hold for each of `subsets`."""

    def __init__(self, subsets):
        super().__init__(generate_rows())
        self._subsets = subsets

    async def aggregate(self, aggregation, select_groups):
        return estimate_aggregation(SCHEMA, aggregation, self._estimate_groups)

    def _estimate_groups(self, aggregation):
        estimates, *others = (
            merge_partials(SCHEMA, aggregation, [scan_rows(SCHEMA, aggregation, [rows])])
            for rows in (self.rows, *self._subsets)
        )
        matches = []
        for other in others:
            keys = list(map(pa.concat_arrays, zip(other.keys, estimates.keys, strict=True)))
            matches.append(find_rows(keys, other.group_count, estimates.group_count))
        intervals = []
        for index, measure in enumerate(aggregation.measures):
            values = [estimates.measures[index].estimate]
            for other, indices in zip(others, matches, strict=True):
                values.append(other.measures[index].estimate.take(pa.array(indices, mask=indices < 0)))
            values = [array.fill_null(0) for array in values] if measure.function == "count" else values
            may_be_null = np.any([array.is_null() for array in values], axis=0) & np.array(values[0].is_valid())
            intervals.append(
                Interval(values[0], pc.min_element_wise(*values), pc.max_element_wise(*values), may_be_null)
            )
        return GroupEstimates(estimates.keys, tuple(intervals), estimates.group_count, np.min(matches, axis=0) < 0)


def index_rows(table):
    key_names = table.column_names[: table.column_names.index("v")]
    return {tuple(row[name] for name in key_names): row for row in table.to_pylist()}


@pytest.mark.parametrize("sql", QUERIES)
def test_bounds_and_may_be_empty_hold_for_every_possible_table(sql):
    random, rows, bounded_count = np.random.default_rng(5), generate_rows(), 0
    for dropped_share in (0.004, 0.02, 0.1, 0.3):
        subsets = [rows.filter(random.random(rows.num_rows) > dropped_share) for _ in range(3)]
        result = run_query(sql, UncertainSource(subsets))
        answers = index_rows(result.table)
        for subset in subsets:
            truths = index_rows(run_query(sql, ExactSource(subset)).table)
            if "HAVING" in sql:
                assert truths.keys() == answers.keys() or result.max_relative_error > 0
            else:
                assert (
                    {key for key, row in answers.items() if not row.get("may_be_empty")}
                    <= truths.keys()
                    <= answers.keys()
                )
            for key in truths.keys() & answers.keys():
                truth, estimate, low, high = (
                    truths[key]["v"],
                    *(answers[key][name] for name in ("v", "v_low", "v_high")),
                )
                assert truth == pytest.approx(estimate) or result.max_relative_error > 0
                if None not in (truth, low, high):
                    assert low - 1e-9 <= truth <= high + 1e-9, (dropped_share, key)
                    bounded_count += np.isfinite(high - low)
    assert bounded_count >= 6


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT count(*) FROM shipments WHERE cost > (SELECT avg(cost) {FROM_ROWS})",
        f"SELECT count(*) FROM shipments WHERE lane IN (SELECT lane {BY_LANE} HAVING count(*) > 9)",
        f"SELECT count(*) FROM shipments JOIN ({TOTALS} ORDER BY count(*) DESC LIMIT 6) top USING (lane)",
        f"SELECT lag(lane) OVER (ORDER BY sum(cost)) {BY_LANE}",
        f"SELECT row_number() OVER (ORDER BY lane) {BY_LANE}",
        "SELECT count(DISTINCT weight) FROM shipments",
    ],
)
def test_results_without_valid_bounds_need_a_scan(sql):
    with pytest.raises(DraftmarkError) as error:
        run_query(sql, UncertainSource([generate_rows()[:1500]]))
    assert error.value.code is ErrorCode.NEEDS_EXACT


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (f"SELECT sum(cost) / lag(sum(cost)) OVER (ORDER BY lane) {BY_LANE}", 2),
        ("SELECT sum(cost) / (SELECT sum(weight) FROM shipments) FROM shipments", 2),
        (f"SELECT sum(cost) {FROM_ROWS} GROUP BY ROLLUP (lane)", 1),
        (f"SELECT sum(cost) {BY_LANE} UNION ALL SELECT sum(cost) / count(*) {BY_LANE}", 2),
    ],
)
def test_each_estimate_in_a_cell_gets_a_share_of_the_confidence(sql, expected):
    assert plan_query(sql).joint_measure_count == expected
