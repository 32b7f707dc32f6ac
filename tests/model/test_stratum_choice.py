"""The index of a stratum set finds exactly the passing strata, in synopses whose dictionaries differ."""

import numpy as np
import pyarrow.compute as pc
import pytest

from draftmark.model.estimation.conditions import compile_conditions
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.stratum_choice import choose_strata
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.table import fit_table
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ColumnKey,
    Measure,
    NumericBucketKey,
    RangeCondition,
    TextCondition,
)
from tests.model.fitting_tables import create_table, draw_columns


@pytest.fixture(scope="module")
def table():
    schema, rows = create_table(draw_columns(np.random.default_rng(5), 60_000))
    settings = FittingSettings(exact_row_count=0)
    parts = [rows.slice(start, 20_000) for start in range(0, len(rows), 20_000)]
    synopses = [fit_table(schema, [lambda part=part: [part]], len(part), 1, settings) for part in parts]
    return SynopsisView(schema, list(map(StoredSynopsis, synopses))), rows


@pytest.mark.parametrize("grouped", [(), ("lane",), ("carrier",), ("lane", "carrier")])
@pytest.mark.parametrize("is_negated", [False, True])
@pytest.mark.parametrize("carrier_ranges", [None, ((1, 2),), ((2, 19),)])
def test_chosen_strata_are_those_that_pass(table, grouped, is_negated, carrier_ranges):
    view, rows = table
    lanes = (*(rows["lane"].drop_null()[index].as_py() for index in (0, 7, -1)), "absent")
    predicates = [TextCondition("lane", "in", lanes, is_negated, matches_null=is_negated)]
    predicates += [RangeCondition("carrier", carrier_ranges)] if carrier_ranges else []
    conditions = compile_conditions(view, And(tuple(predicates)))
    strides = {name: 1000**position for position, name in enumerate(grouped)}
    choices = list(choose_strata(view, conditions, strides, 1))
    assert [index for index, *_ in choices] == [0, 1, 2]
    for index, columns, strata, group_ids in choices:
        all_codes = view.synopses[index].stratum_codes[columns]
        is_passing, expected_ids = np.ones(all_codes.shape[1], np.bool_), np.zeros(all_codes.shape[1], np.int64)
        for name, codes in zip(columns, all_codes, strict=True):
            view_codes = view.get_dictionary(name).code_maps[index][codes]
            is_passing &= conditions.code_masks[name][view_codes] if name in conditions.code_masks else True
            expected_ids += view_codes * strides.get(name, 0)
        assert strata.tolist() == np.flatnonzero(is_passing).tolist()
        assert group_ids.tolist() == expected_ids[is_passing].tolist()


def test_filled_gaps_add_no_group(table):
    view, rows = table
    excluded = rows["lane"].drop_null()[0].as_py()
    aggregation = Aggregation(TextCondition("lane", "in", (excluded,), True), (ColumnKey("lane"),), (Measure("count"),))
    groups = ModelSet(view.schema, view.synopses).estimate_groups(aggregation, 0.95)
    expected = {item["values"]: item["counts"] for item in pc.value_counts(rows["lane"].drop_null()).to_pylist()}
    del expected[excluded]
    assert dict(zip(groups.keys[0].to_pylist(), groups.measures[0].estimate.to_pylist(), strict=True)) == expected


def test_literals_do_not_grow_the_cache_of_a_view(table):
    view, _ = table
    model_set, sizes = ModelSet(view.schema, view.synopses), []
    for limit in (9, 3, 4, 5, 6):  # The number of buckets is the stride of the lanes.
        keys = ColumnKey("lane"), NumericBucketKey("pieces", 1)
        model_set.estimate_groups(Aggregation(RangeCondition("pieces", ((0, limit),)), keys, (Measure("count"),)), 0.95)
        sizes.append(len(model_set._view._shared))
    assert sizes[-1] == sizes[1]
