"""A distinct count past the limit of one scan equals that of a scan without the limit."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError
from draftmark.scan import aggregate
from draftmark.scan.value_partitions import scan_in_partitions
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select
from tests.model.model_helpers import infer_table, list_groups, split_rows

ROW_COUNT = 6000


def scan_query(sql):
    """Return the groups and the number of scans."""
    random, requests = np.random.default_rng(1), []
    numbers, is_null = random.integers(-1000, 1000, ROW_COUNT), random.random(ROW_COUNT) < 0.1
    columns = {
        "site": pa.array(random.integers(0, 3, ROW_COUNT), mask=random.random(ROW_COUNT) < 0.1),
        "n": pa.array(numbers << 40, mask=is_null),
        "x": pa.array(numbers * random.choice([-0.5, 0.5, 0.0], ROW_COUNT), mask=is_null),
        "label": pa.array(numbers.astype(str), mask=is_null),
        "t": pa.array(numbers * 1_000_000, pa.timestamp("us")),
    }
    schema, rows = infer_table(columns)

    async def scan(request):
        requests.append(request)
        partials = [aggregate.scan_rows(schema, request, [shard]) for shard in split_rows(rows, 3)]
        return aggregate.merge_partials(schema, request, partials[:: (-1) ** len(requests)])

    (aggregation,) = plan_select(parse_statement(sql), schema, 0, "UTC").aggregations
    return list_groups(asyncio.run(scan_in_partitions(scan, aggregation))), len(requests)


@pytest.mark.parametrize("max_count", [200, 450, 1200])
@pytest.mark.parametrize("grouping", ["", "GROUP BY site"])
@pytest.mark.parametrize("operand", ["n", "x", "label", "t", "x::real", "n::numeric * n", "label || 'a'"])
def test_partitions_add_up_to_the_distinct_count(operand, grouping, max_count, monkeypatch):
    sql = f"SELECT COUNT(DISTINCT {operand}), MAX(n), COUNT(DISTINCT n) FILTER (WHERE site = 1) FROM events {grouping}"
    expected, _ = scan_query(sql)
    monkeypatch.setattr(aggregate, "MAX_PERCENTILE_VALUE_COUNT", max_count)
    groups, scan_count = scan_query(sql)
    assert groups == expected and (scan_count > 1 or max_count == 1200)


@pytest.mark.parametrize(("output", "limit"), [("COUNT(DISTINCT n)", "320"), ("COUNT(DISTINCT n), median(x)", "5")])
def test_values_past_all_partitions_are_refused(output, limit, monkeypatch):
    monkeypatch.setattr(aggregate, "MAX_PERCENTILE_VALUE_COUNT", 5)
    with pytest.raises(DraftmarkError, match=f"more than {limit} distinct"):
        scan_query(f"SELECT {output} FROM events")
