"""Compares the modes `model` and `auto` with `exact`, for generated queries in each state of a random table.

Run other seeds with `python -m tests.sweep.runner FIRST_SEED END_SEED HOST_COUNT [QUERY_COUNT]`.
"""

import sys
import traceback
from collections import Counter
from dataclasses import dataclass, replace
from functools import partial
from random import Random

import msgspec
import numpy as np
import pyarrow.compute as pc

from draftmark.bench.accuracy import AggregateSource
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.estimates import is_pruning_valid, replace_groups, take_groups
from draftmark.sql.aggregation import ColumnKey
from tests.sweep.claims import MAX_ERROR, find_false_claims
from tests.sweep.float_ties import list_tied_rows
from tests.sweep.queries import QueryGenerator
from tests.sweep.states import iterate_states
from tests.sweep.tables import RandomTable

QUERY_COUNT = 50  # In each state.
MAX_GROUP_COUNT = 10_000  # Larger results are not compared.
REFUSAL_CODES = (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED)


@dataclass(frozen=True)
class RefiningSource(AggregateSource):
    """Mode `auto` with time to scan only every second imprecise group, so that exact groups mix with estimates."""

    scan_groups: object = None

    async def aggregate(self, aggregation, select_groups):
        estimates, unpruned = self.estimate_groups(aggregation), msgspec.structs.replace(aggregation, top_groups=None)
        indices = np.concatenate(select_groups.find_imprecise_groups(estimates, MAX_ERROR))[::2]
        key_indices = [index for index, key in enumerate(aggregation.group_keys) if isinstance(key, ColumnKey)]
        if not (key_indices and len(indices)):
            return estimates
        keys, exact = estimates.keys[key_indices[0]].take(indices).unique(), self.scan_groups(unpruned)
        exact = take_groups(exact, np.flatnonzero(pc.is_in(exact.keys[key_indices[0]], keys)))
        refined = replace_groups(estimates, key_indices[0], keys, exact)
        if aggregation.top_groups and not is_pruning_valid(aggregation.top_groups, estimates, refined):
            return await self.aggregate(unpruned, select_groups)
        return refined


def compare_modes(view, query, mode):
    """Return the outcome, and an example of each kind of failure."""
    exact_sql = replace(query, having=(), top=()).sql
    try:
        exact_table = view.answer_from_rows(exact_sql, query.time_zone).table
    except DraftmarkError:
        return "invalid", {}
    if len(exact_table) > MAX_GROUP_COUNT:
        return "too large", {}
    create_source = AggregateSource if mode == "model" else partial(RefiningSource, scan_groups=view.scan_groups)
    try:
        answer = view.answer_from_models(query.sql, query.time_zone, create_source)
    except DraftmarkError as error:
        return "refused", {} if error.code in REFUSAL_CODES else {"error that a scan does not have": str(error)}
    if len(answer.table) > MAX_GROUP_COUNT:
        return "too large", {}
    if examples := find_false_claims(query, answer, exact_table):
        examples = find_false_claims(query, answer, exact_table, list_tied_rows(view, exact_sql, query.time_zone))
    return "checked", examples


def check_query(view, query, mode):
    try:
        return compare_modes(view, query, mode)
    except Exception:
        return "failed", {"internal error": traceback.format_exc(-3)}


def shrink_query(view, query, mode, kind, example):
    """Return a query with few parts that has the same `kind` of failure, and its example."""
    for simpler in query.list_simplifications():
        if simpler_example := check_query(view, simpler, mode)[1].get(kind):
            return shrink_query(view, simpler, mode, kind, simpler_example)
    return query, example


def sweep_table(seed, host_count, query_count=QUERY_COUNT):
    """Return the description of each failure, and the number of queries with each outcome."""
    table, failures, outcomes = RandomTable(seed), [], Counter()
    for state, view in iterate_states(table, host_count):
        names = [small_table.schema.name for small_table in view.small_tables]
        generator = QueryGenerator(Random(f"{seed} {state}"), table.columns, names)
        for index in range(query_count):
            query, mode = generator.generate_query(), "model" if index % 3 else "auto"
            outcome, examples = check_query(view, query, mode)
            outcomes[outcome] += 1
            for kind, example in examples.items():
                shrunk, example = shrink_query(view, query, mode, kind, example)
                lines = [f"{kind}: seed {seed}, {host_count} hosts, {state}, {mode}, {shrunk.time_zone}", shrunk.sql]
                lines += [example, f"group columns: {view.schema.group_columns}"]
                failures.append("\n    ".join(lines + [str(each) for each in table.columns if each.name in shrunk.sql]))
    return failures, outcomes


def assert_claims_hold(seed, host_count):
    failures, outcomes = sweep_table(seed, host_count)
    assert not failures, "\n".join(failures)
    assert outcomes["checked"] >= 0.6 * outcomes.total(), outcomes


if __name__ == "__main__":
    first_seed, end_seed, *options = map(int, sys.argv[1:])
    failure_count = 0
    for seed in range(first_seed, end_seed):
        failures, outcomes = sweep_table(seed, *options)
        failure_count += len(failures)
        print(*failures, f"seed {seed}: {len(failures)} failures, {dict(outcomes)}", sep="\n", flush=True)
    sys.exit(failure_count > 0)
