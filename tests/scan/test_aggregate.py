import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.scan import aggregate
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.sql.aggregation import MAX_GROUP_COUNT, Aggregation, And, ColumnKey, Measure

SCHEMA = TableSchema(
    "t", (Column("lane", ColumnType.TEXT), Column("n", ColumnType.BIGINT), Column("x", ColumnType.DOUBLE))
)


def aggregate_shards(shards, key_columns, measures):
    """Return {keys: measures} for shards that are each a list of chunks."""
    aggregation = Aggregation(And(), tuple(map(ColumnKey, key_columns)), tuple(measures))
    estimates = merge_partials(SCHEMA, aggregation, [scan_rows(SCHEMA, aggregation, chunks) for chunks in shards])
    keys = zip(*(key.to_pylist() for key in estimates.keys), strict=True) if key_columns else [()]
    return dict(zip(keys, zip(*(item.estimate.to_pylist() for item in estimates.measures), strict=True), strict=True))


def test_integer_sums_are_exact_beyond_64_bits():
    random = np.random.default_rng(1)
    values = {"high": random.integers(2**62, 2**63, 5000), "low": random.integers(-(2**63), 0, 5000), "small": [-1, -2]}
    chunks = [
        pa.table({"lane": pa.array([lane] * len(numbers)).dictionary_encode(), "n": numbers})
        for lane, numbers in values.items()
    ]
    empty_chunk = pa.table({"lane": pa.array(["null"]).dictionary_encode(), "n": pa.nulls(1, pa.int64())})
    result = aggregate_shards([chunks * 30, [empty_chunk], [], chunks], ["lane"], [Measure("sum", "n")])
    assert result == {("null",): (None,)} | {
        (lane,): (31 * sum(map(int, numbers)),) for lane, numbers in values.items()
    }


def test_average_is_weighted_by_rows():
    assert aggregate_shards([[pa.table({"n": [10] * 9})], [pa.table({"n": [110]})]], [], [Measure("avg", "n")]) == {
        (): (20,)
    }


def test_standard_deviation_survives_a_large_mean():
    values = 1e9 + np.random.default_rng(1).normal(size=3000)
    shards = [[pa.table({"x": part})] for part in np.split(np.sort(values), 30)]
    assert aggregate_shards(shards, [], [Measure("stddev", "x")])[()][0] == pytest.approx(values.std(ddof=1), rel=1e-6)


def test_zeros_of_both_signs_form_one_group():
    assert aggregate_shards([[pa.table({"x": [0.0, -0.0, None]})]], ["x"], [Measure("count")]) == {
        (0.0,): (2,),
        (None,): (1,),
    }


def test_count_needs_no_column():
    chunk = pa.table({"n": [1, 2, 3]}).select([])
    assert aggregate_shards([[chunk, chunk]], [], [Measure("count")]) == {(): (6,)}


def test_groups_are_complete_up_to_the_limit_and_refused_past_it():
    chunk = pa.table({"n": np.arange(MAX_GROUP_COUNT) * 7919})
    aggregation = Aggregation(And(), (ColumnKey("n"),), (Measure("count"),))
    partial = scan_rows(SCHEMA, aggregation, [chunk])
    assert merge_partials(SCHEMA, aggregation, [partial]).group_count == MAX_GROUP_COUNT
    with pytest.raises(DraftmarkError) as error:
        merge_partials(SCHEMA, aggregation, [partial, scan_rows(SCHEMA, aggregation, [pa.table({"n": [-1]})])])
    assert error.value.code is ErrorCode.LIMIT_EXCEEDED


def test_percentile_is_limited_by_distinct_values_not_rows(monkeypatch):
    monkeypatch.setattr(aggregate, "MAX_PERCENTILE_VALUE_COUNT", 100)
    values, measures = np.random.default_rng(1).integers(0, 100, 10_000), [Measure("percentile", "n", fraction=0.9)]
    assert aggregate_shards([[pa.table({"n": values})]], [], measures) == {(): (np.quantile(values, 0.9),)}
    with pytest.raises(DraftmarkError, match='percentile of "n"'):
        aggregate_shards([[pa.table({"n": np.arange(101)})]], [], measures)


def test_dictionaries_that_differ_or_repeat_a_value_give_one_group_for_each_text():
    def build_chunk(indices, dictionary):
        return pa.table({"lane": pa.DictionaryArray.from_arrays(pa.array(indices, pa.int32()), dictionary)})

    repeating_chunk = build_chunk([0, 1, 2, None], ["a", "b", "a"])
    assert aggregate_shards([[repeating_chunk]], ["lane"], [Measure("count")]) == {
        ("a",): (2,),
        ("b",): (1,),
        (None,): (1,),
    }
    shards = [[repeating_chunk, build_chunk([0], ["b", "x", "y"])], [build_chunk([None], pa.array([], pa.string()))]]
    assert aggregate_shards(shards, ["lane"], [Measure("count")]) == {("a",): (2,), ("b",): (2,), (None,): (2,)}


@pytest.mark.parametrize("function", ["count", "sum", "avg", "min", "max", "stddev"])
def test_unused_codes_of_a_large_chunk_form_no_group(function):
    random = np.random.default_rng(5)
    lanes = pa.DictionaryArray.from_arrays(pa.array(random.choice([1, 4, None], 3000), pa.int32()), list("abcdef"))
    values = pa.array(random.integers(-99, 99, 3000).astype(np.float64), mask=random.random(3000) < 0.2)
    rows = pa.table({"lane": lanes, "n": random.choice([-3, 0, 8], 3000), "x": values})
    arrow_aggregate = {"avg": ("x", "mean"), "stddev": ("x", "stddev", pc.VarianceOptions(ddof=1))}
    expected = rows.group_by(["lane", "n"]).aggregate([arrow_aggregate.get(function, ("x", function))])
    assert aggregate_shards([[rows]], ["lane", "n"], [Measure(function, "x")]) == {
        (lane, number): (pytest.approx(value),)
        for lane, number, value in zip(*expected.to_pydict().values(), strict=True)
    }
