"""Compares answers from models with DuckDB, cell by cell."""

from collections.abc import Iterator

import duckdb
import pyarrow as pa

from draftmark.bench.accuracy import answer_from_models
from draftmark.errors import DraftmarkError
from draftmark.model.model_set import ModelSet
from experiments.coverage_attack.queries import Query

_TOLERANCE = 1e-9
Groups = dict[tuple, dict]


def _index_groups(query: Query, table: pa.Table) -> Groups:
    return {tuple(row[f"k{index}"] for index in range(len(query.keys))): row for row in table.to_pylist()}


def compute_truth(connection: duckdb.DuckDBPyConnection, query: Query) -> Groups:
    return _index_groups(query, pa.table(connection.sql(query.format_sql("COUNT(*) AS row_count")).arrow()))


def _get_interval(group: dict, column: str) -> list[float | None]:
    values = (group.get(column + suffix) for suffix in ("_low", "", "_high"))
    return [None if value is None else float(value) for value in values]


def _classify_cell(truth: float, low: float | None, estimate: float | None, high: float | None) -> str:
    if low is None or estimate is None or high is None:
        return "missing"
    if not low <= estimate <= high:
        return "malformed"
    tolerance = _TOLERANCE * max(abs(truth), 1)
    if low - tolerance <= truth <= high + tolerance:
        return "covered"
    return "false_exact" if low == high else "outside"


def score_query(model_set: ModelSet, query: Query, truth: Groups, confidence: float) -> Iterator[dict]:
    """Yield one record per cell whose truth is not NULL, or a single record if the query is refused."""
    record = {"sql": query.format_sql() + query.suffix, "confidence": confidence, "outcome": "refused", "key": ""}
    record |= dict.fromkeys(("measure", "row_count", "truth", "low", "estimate", "high"))
    try:
        groups = _index_groups(query, answer_from_models(model_set.schema, model_set, record["sql"], confidence)[0])
    except DraftmarkError as error:
        yield record | {"key": error.message}
        return
    for key, expected in truth.items():
        if query.suffix and key not in groups:
            continue
        for index, measure in enumerate(query.measures):
            if (value := expected[f"m{index}"]) is not None:
                low, estimate, high = _get_interval(groups.get(key, {}), f"m{index}")
                yield record | {
                    "outcome": _classify_cell(float(value), low, estimate, high),
                    "key": ", ".join(map(str, key)),
                    "measure": measure,
                    "row_count": expected["row_count"],
                    "truth": float(value),
                    "low": low,
                    "estimate": estimate,
                    "high": high,
                }
