"""Checks what an answer states as certain against the exact answer. Intervals that have a width may miss."""

import math
import re
from collections import defaultdict

import pyarrow as pa

MAX_ERROR = 0.02
CLEAR_ERROR = 0.25  # An answer that meets MAX_ERROR is not this far off by chance.
ABSOLUTE_TOLERANCE = 1e-9


def index_rows(table):
    names = [name for name in table.column_names if name.startswith("k")]
    return {tuple(row[name] for name in names): row for row in table.to_pylist()}


def is_inside(value, low, high, tolerance):
    margin = tolerance * abs(value) + ABSOLUTE_TOLERANCE if isinstance(value, float) else None
    return (low is None or (low - margin if margin else low) <= value) and (
        high is None or value <= (high + margin if margin else high)
    )


def find_false_claim(cell, truth, claim, is_certified, tolerance):
    """Return the name of the claim of an (estimate, low, high) `cell` that is false, or None."""
    estimate, low, high = cell
    has_zero_width = low is not None and low == high
    if any(value != value for value in cell):
        return "NaN"
    if estimate is not None and not is_inside(estimate, low, high, 1e-12):
        return "estimate outside its bounds"
    if truth is None:
        is_certain = estimate is not None and (is_certified or (has_zero_width and claim != "sum"))
        return "certain value is NULL" if is_certain else None
    if cell == (None, None, None):
        return "certain NULL has a value"
    if is_inside(truth, low, high, tolerance):
        return None
    if has_zero_width or claim == "hard":
        return "zero-width miss" if has_zero_width else "hard limit is broken"
    return "certified gross error" if is_certified and abs(estimate - truth) > CLEAR_ERROR * abs(float(truth)) else None


def find_wrong_selection(query, listed_keys, true_rows):
    """Describe a group that is clearly on the wrong side of HAVING or LIMIT, or return None."""
    direction, threshold = query.having or query.top
    sign = 1 if direction in (">", ">=", "DESC") else -1
    values = {key: -math.inf if row["a0"] is None else sign * float(row["a0"]) for key, row in true_rows.items()}
    if query.top and len(listed_keys) != min(threshold, len(values)):
        return f"{len(listed_keys)} of {len(values)} groups are listed"
    threshold = min((values.get(key, -math.inf) for key in listed_keys), default=0) if query.top else sign * threshold
    for key, value in values.items():
        is_clear = not math.isclose(value, threshold, rel_tol=CLEAR_ERROR, abs_tol=ABSOLUTE_TOLERANCE)
        if is_clear and (value > threshold) != (key in listed_keys):
            return f"{key} has {sign * value}, for a threshold of {sign * threshold}"
    return None


def list_tied_values(name, tolerance, true_rows, tied_rows, has_window):
    """Return by key the true values of each tied cell of the column `name`: its own, and those of its peers.

    Three roundings do not give each of several tied groups each of their ranks. Such peers have a value in common.
    """
    values = {key: [each[key][name] for each in (true_rows, *tied_rows) if key in each] for key in true_rows}
    tied_keys = [
        key
        for key, (truth, *others) in values.items()
        if any(find_false_claim((other,) * 3, truth, "", False, tolerance) for other in others)
    ]
    if not has_window:
        return {key: values[key] for key in tied_keys}
    peer_values = defaultdict(set)
    for key in tied_keys:
        for value in values[key]:
            peer_values[value].update(values[key])
    return {key: values[key] + [each for value in values[key] for each in peer_values[value]] for key in tied_keys}


def find_false_claims(query, answer, exact_table, tied_rows=()):
    """Return an example of each kind of false claim. `exact_table` has the groups before HAVING and LIMIT.

    `tied_rows` are from `list_tied_rows`. A cell that they change by more than its tolerance has several true values.
    """
    rows, true_rows, examples = index_rows(answer.table), index_rows(exact_table), {}
    is_certified = answer.max_relative_error <= MAX_ERROR
    if len(rows) < len(answer.table) and len(true_rows) == len(exact_table):
        examples["duplicate group"] = f"{len(answer.table)} rows have {len(rows)} keys"
    if not (query.having or query.top):
        if missing_rows := [row for key, row in true_rows.items() if key not in rows]:
            examples["missing group"] = str(missing_rows[0])
    elif is_certified and (example := find_wrong_selection(query, rows.keys(), true_rows)):
        examples["certified wrong selection"] = example
    names = [name for name in answer.table.column_names if re.fullmatch(r"a\d+", name)]
    claims = ["sum"] * len(names) if query.outer_query else [aggregate.claim for aggregate in query.aggregates]
    is_spread = "STDDEV" in query.sql or "VAR_POP" in query.sql
    tolerances = [1e-5 if is_spread or answer.table[name].type == pa.float32() else 1e-8 for name in names]
    tied_values = {
        name: list_tied_values(name, tolerance, true_rows, tied_rows, " OVER (" in query.sql)
        for name, tolerance in zip(names, tolerances, strict=True)
    }
    for key, row in rows.items():
        if key not in true_rows:
            if is_certified or not row.get("may_be_empty"):
                examples["unmarked empty group"] = str(row)
            continue
        for name, claim, tolerance in zip(names, claims, tolerances, strict=True):
            cell, truth = (row[name], row[f"{name}_low"], row[f"{name}_high"]), true_rows[key][name]
            truths = tied_values[name].get(key, [truth])
            kinds = [find_false_claim(cell, each, claim, is_certified, tolerance) for each in truths]
            if all(kinds):
                kind = kinds[0]
                examples[kind] = f"{name} of {key} is {cell[0]} [{cell[1]}, {cell[2]}] for {truth}"
    return examples
