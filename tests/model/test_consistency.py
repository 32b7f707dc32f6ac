"""Parts of a synopsis that have the same rows but other values are never joined."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.model.fitting import files, merging
from draftmark.model.fitting.consistency import InconsistentPartsError
from draftmark.model.fitting.learned_controls import (
    LearnedMeasure,
    add_learned_columns,
    add_learned_values,
    create_column,
    is_defined,
)
from draftmark.model.fitting.reports import ReportFormat
from draftmark.sql.aggregation import And, RangeCondition
from tests.model.fitting_tables import create_table, draw_columns
from tests.model.test_job_steps import LEVEL, build_file, build_plan, fit_parts, select_every_third, subtract_where

MEASURE = LearnedMeasure(And((RangeCondition("pieces", ((0, None),)),)))
LEARNED_NAME = create_column(MEASURE).name


def replace_column(rows, name, values):
    return rows.set_column(rows.column_names.index(name), name, values.cast(rows[name].type))


def clear_column(rows, name):
    return replace_column(rows, name, pa.nulls(len(rows), rows[name].type))


def build_window(schema, shared, deltas, rows):
    return files.attach_deltas(fit_parts(schema, shared, ReportFormat(False, 3), [rows]), deltas, shared, LEVEL)


def create_learned_table():
    """Return the schema, its rows, and the same rows as a chunk in which the measure has failed."""
    schema, rows = create_table(draw_columns(np.random.default_rng(1)))
    schema, (rows,) = add_learned_columns(schema, [MEASURE]), add_learned_values([MEASURE], [rows])
    markers = pa.array(np.ones(len(rows), np.int64))
    return schema, rows, replace_column(clear_column(rows, LEARNED_NAME), LEARNED_NAME + "?", markers)


@pytest.mark.parametrize("name", ["status", "weight", "due"])
def test_column_that_has_become_null_is_refused_by_windows_and_subtractions(name):
    schema, rows = create_table(draw_columns(np.random.default_rng(1)))
    shared = build_plan(schema, [rows])
    delta = build_file(schema, shared, True, [rows])
    with pytest.raises(InconsistentPartsError, match=name):
        build_window(schema, shared, [delta], clear_column(rows, name))
    for file, is_delta in ((delta, True), (build_file(schema, shared, False, [rows]), False)):
        with pytest.raises(InconsistentPartsError):
            subtract_where(file, schema, clear_column(rows, name), is_delta, select_every_third)


def test_window_with_values_outside_the_limits_of_its_deltas_is_refused():
    schema, rows = create_table(draw_columns(np.random.default_rng(1)))
    shared = build_plan(schema, [rows])
    shifted = replace_column(rows, "pieces", pa.array(rows["pieces"].to_numpy() + 1))
    with pytest.raises(InconsistentPartsError, match="outside the limits"):
        build_window(schema, shared, [build_file(schema, shared, True, [rows])], shifted)


def test_window_with_strata_of_a_column_that_its_deltas_omit_is_refused():
    schema, rows = create_table(draw_columns(np.random.default_rng(1)))
    shared = build_plan(schema, [rows])
    sets = tuple(each for each in shared.plan.stratum_sets if "status" not in each.columns)
    omitting = shared._replace(plan=replace(shared.plan, stratum_sets=sets, omitted_columns=("status",)))
    with pytest.raises(InconsistentPartsError, match="the sample lacks it"):
        build_window(schema, shared, [build_file(schema, omitting, True, [rows])], rows)


def test_window_has_a_learned_measure_only_if_its_deltas_have_it(monkeypatch):
    schema, rows, failed_rows = create_learned_table()
    shared = build_plan(schema, [rows])
    assert is_defined(build_window(schema, shared, [build_file(schema, shared, True, [rows])], rows), LEARNED_NAME)
    deltas = [build_file(schema, shared, True, [rows[:9000], failed_rows[9000:]])]
    assert not is_defined(build_window(schema, shared, deltas, failed_rows), LEARNED_NAME)
    with pytest.raises(InconsistentPartsError, match="learned measure"):
        build_window(schema, shared, deltas, rows)

    monkeypatch.setattr(merging, "verify_summaries", lambda *_: None)  # Version 0.5.0 stored such windows.
    stored = files.encode_file(build_window(schema, shared, deltas, rows), shared, False, 1, files.FittingSettings())
    windows = [files.EncodedFile(stored, shared), build_file(schema, shared, False, [rows])]
    assert not is_defined(windows[0].decode_synopsis(), LEARNED_NAME)
    assert not is_defined(merging.merge_synopses(each.decode_synopsis() for each in windows), LEARNED_NAME)
