"""Every kind of table trains to a finite model, whose keys and exact totals are those of its rows."""

from dataclasses import fields, is_dataclass, replace

import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.training.bin_search import create_bin_search, search_bins
from draftmark.model.training.window_training import train_window
from draftmark.model.window_model import open_window_model
from tests.model.model_helpers import (
    LAST_DAY_US,
    SCHEMA,
    START_US,
    draw_zipf,
    encode_text,
    generate_rows,
    infer_table,
    train_file,
)

SIZE = 20_000
RANDOM = np.random.default_rng(1)
INDICES = np.arange(SIZE)
TIMES = pa.array(START_US + 1_000_000 * INDICES, pa.timestamp("us"))
VALUES = RANDOM.lognormal(size=SIZE)
KEYS = {name: draw_zipf(RANDOM, count, SIZE) for name, count in zip("abcd", (3000, 200, 12, 2), strict=True)}
COMMON = {"ts": TIMES, "a": encode_text(KEYS["a"], INDICES % 50 == 0), "b": KEYS["b"], "x": VALUES}
TABLES = {
    "one row": ({name: values[:1] for name, values in COMMON.items()}, "a", "b"),
    "only a time column": ({"ts": TIMES},),
    "only a measure": ({"x": VALUES},),
    "only a group column": ({"b": KEYS["b"]}, "b"),
    "four group columns": ({"ts": TIMES, **KEYS, "x": VALUES}, *KEYS),
    "unique group values": (COMMON | {"a": encode_text(INDICES), "b": INDICES[::-1] // 2}, "a", "b"),
    "all NULL": (
        {name: pa.nulls(SIZE, pa.array(values).type) for name, values in (COMMON | {"later": TIMES}).items()},
        "a",
        "b",
    ),
    "constant": ({name: pa.array(values).take(np.ones(SIZE, int)) for name, values in COMMON.items()}, "a"),
    "empty text": (COMMON | {"a": [""] * SIZE, "note": [""] * SIZE}, "a"),
    "added column": (COMMON | {"y": pa.array(VALUES, mask=INDICES < 0.9 * SIZE)}, "a"),
    "sparse measure": (COMMON | {"y": np.where(INDICES % 5000, 0, 1e30)}, "a", "b"),
    "rare sentinels": (
        COMMON | {"y": np.where(INDICES % 4001, VALUES, -1e99), "z": np.where(INDICES % 3001, KEYS["c"], 2**63 - 1)},
        "a",
        "b",
    ),
    "frequent sentinels": (
        COMMON | {"y": np.where(INDICES % 3, VALUES, 1e99), "z": RANDOM.choice([-(2**63), 5, 2**63 - 1], SIZE)},
        "a",
    ),
    "extreme magnitudes": (COMMON | {"y": VALUES * 1e300, "z": VALUES * 1e-310}, "a"),
    "extreme times": (
        COMMON | {"ts": pa.array(RANDOM.choice([-6 * 10**16, 0, START_US, LAST_DAY_US], SIZE), TIMES.type)},
        "a",
    ),
    "200 columns": (
        {"ts": TIMES[:3000]}
        | {f"x{index}": RANDOM.normal(size=3000) + VALUES[:3000] for index in range(150)}
        | {f"t{index}": encode_text(RANDOM.integers(0, 2 + index, 3000)) for index in range(50)},
        "t9",
    ),
}


def iterate_arrays(value):
    if isinstance(value, np.ndarray):
        yield value
    elif is_dataclass(value):
        yield from iterate_arrays([getattr(value, field.name) for field in fields(value)])
    elif isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            yield from iterate_arrays(item)


def list_totals(model, family, measure):
    """Return {key values: (row count, sum of `measure`)} of the keys with rows. Pairs have only their counts."""
    encoding = model.mixture.structure.encoding
    values = [encoding.dictionaries[name].take(codes).to_pylist() for name, codes in family.key_codes.items()]
    columns = [family.marginals.row_counts]
    if measure:
        columns.append(family.exact_totals[encoding.measure_weights[measure][2]] * encoding.measure_units[measure])
    keys = zip(*values, strict=True) if values else [()]
    return {key: totals for key, *totals in zip(keys, *columns, strict=True) if totals[0]}


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("name", TABLES)
def test_keys_and_totals_are_exact(name):
    schema, rows = infer_table(*TABLES[name])
    model = open_window_model(train_window(schema, [[rows[:1]], [rows[1:700], rows[700:9000]], [rows[9000:]]]))
    assert model.row_count == len(rows)
    arrays = iterate_arrays(replace(model.mixture, structure=None))  # There, NaN is the score of NULL.
    assert all(np.isfinite(array).all() for array in arrays if array.dtype.kind == "f")
    assert {(name,) for name in schema.group_columns} <= {tuple(family.key_codes) for family in model.mixture.families}
    if model.outliers:
        assert model.outliers.is_exact and model.outliers.row_count < 20
        rows = rows.filter(~np.isin(rows["ts"].cast(pa.int64()), model.outliers.values[0]))
    assert bool(model.outliers) == (name in ("sparse measure", "rare sentinels"))
    for family in model.mixture.families:
        assert np.isfinite(family.marginals.slot_sums.view(np.float16)).all()
        names = list(family.key_codes)
        measure = "x" if "x" in rows.column_names and len(names) < 2 else None
        groups = rows.group_by(names).aggregate([([], "count_all")] + [(measure, "sum")] * bool(measure))
        expected = {
            row[: len(names)]: pytest.approx([total or 0 for total in row[len(names) :]], rel=1e-12)
            for row in zip(*groups.to_pydict().values(), strict=True)
        }
        assert list_totals(model, family, measure) == expected


def test_frequent_sentinels_of_a_few_percent_are_outliers():
    schema, rows = infer_table(COMMON | {"y": np.where(INDICES % 100, VALUES, 1e99)}, "a")
    assert open_window_model(train_file(schema, rows)).outliers.row_count == SIZE // 100


def test_host_may_have_no_sampled_row():
    rows = generate_rows(1, 300_000)
    hosts = [[rows[index : index + 1]] for index in range(8)] + [[rows[8:]]]
    assert open_window_model(train_window(SCHEMA, hosts, 500_000)).row_count == len(rows)


def test_identifiers_list_only_their_frequent_values():
    indices = np.arange(300_000)
    labels = np.where(indices % 4, indices, indices % 40)
    schema, rows = infer_table({"id": encode_text(labels, indices == 1), "x": indices % 7})
    model = open_window_model(train_file(schema, rows))
    column = model.mixture.structure.encoding.columns[0]
    expected = {(str(label),): [7500] for label in range(0, 40, 4)} | {(None,): [1]}
    expected[(column.dictionary[column.unlisted_code].as_py(),)] = [224_999]
    assert list_totals(model, model.mixture.families[1], None) == expected


@pytest.mark.parametrize("max_bytes", [700_000, 2_000_000])
def test_model_fits_its_budget(max_bytes):
    assert 0.6 * max_bytes < len(train_window(SCHEMA, [[generate_rows(1, 200_000)]], max_bytes)) < 1.03 * max_bytes


@pytest.mark.parametrize(
    "values",
    [
        VALUES,
        RANDOM.normal(size=SIZE) * 10.0 ** RANDOM.integers(-320, 308, SIZE),
        np.array([-1.7e308, -0.0, 0.0, 5e-324, 1.7e308]),
        START_US + INDICES,
        2**62 + INDICES,
        RANDOM.integers(-(2**63), 2**63, SIZE),
    ],
)
@pytest.mark.parametrize("bound_count", [0, 1, 2, 3000])
def test_bin_search_equals_a_binary_search(values, bound_count):
    bounds, bins = np.unique(np.random.default_rng(1).choice(values, bound_count)), np.zeros(len(values), np.uint16)
    search_bins(create_bin_search(bounds), pa.array(values).to_numpy(), bins)
    np.testing.assert_array_equal(bins, np.searchsorted(bounds, values, "right"))
