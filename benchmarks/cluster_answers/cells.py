"""Matches an answer with the truth, cell by cell."""

import numpy as np
import pandas as pd
import pyarrow as pa


def convert_to_floats(column):
    """Returns NaN for NULL, and microseconds for a date or timestamp."""
    if pa.types.is_temporal(column.type):
        column = column.cast(pa.timestamp("us")).cast(pa.int64())
    return column.cast(pa.float64(), safe=False).to_numpy()


def convert_to_frame(query, table):
    """Returns the numeric columns of `table`, indexed by a text of its keys."""
    key_names = [f"k{index}" for index in range(len(query.keys))]
    key_columns = [
        table[name].to_pylist() if pa.types.is_string(table[name].type) else convert_to_floats(table[name]) + 0.0
        for name in key_names
    ]
    groups = ["|".join(map(str, key)) for key in zip(*key_columns, strict=True)] if key_names else [""]
    columns = {name: convert_to_floats(table[name]) for name in table.column_names if name not in key_names}
    return pd.DataFrame(columns, index=pd.Index(groups, dtype=str))


def match_cells(query, answer, truth):
    """Returns one row for each cell of `answer`. A group that `truth` lacks has a `row_count` of 0."""
    matched = truth.reindex(answer.index)
    is_absent = matched["row_count"].isna()
    return pd.concat(
        pd.DataFrame(
            {
                "aggregate": aggregate,
                "estimate": answer[f"v{index}"],
                "low": answer[f"v{index}_low"],
                "high": answer[f"v{index}_high"],
                "truth": matched[f"v{index}"].mask(is_absent & aggregate.startswith("COUNT"), 0),
                "row_count": matched["row_count"].fillna(0),
                "may_be_empty": answer["may_be_empty"] > 0 if query.keys else True,
            }
        ).reset_index(names="group")
        for index, aggregate in enumerate(query.aggregates)
    )


def compute_selection_error(query, answer, truth):
    """Returns how far the best omitted group beats the worst listed one, or passes `HAVING`, as a share."""
    sign = 1 if " DESC " in query.selection or " > " in query.selection else -1
    values = sign * truth["v0"]
    listed = values.reindex(answer.index).min()
    omitted = values.drop(answer.index, errors="ignore").max()
    if "LIMIT" in query.selection:
        return (omitted - listed) / abs(listed)
    threshold = sign * float(query.selection.split()[-1])
    return np.fmax(omitted - threshold, threshold - listed) / abs(threshold)


def are_frames_equal(actual, expected):
    if set(actual.index) != set(expected.index):
        return False
    return np.allclose(actual.loc[expected.index, expected.columns], expected, rtol=1e-7, atol=1e-7, equal_nan=True)
