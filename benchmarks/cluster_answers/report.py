"""Prints coverage, certified shares, gross misses and false claims from the files of `runner`.

Coverage holds if each table's pooled coverage is at least 95%, and no class and band, and no single query pooled over
its loads, is below 95% in a one-sided binomial test at 0.001. Cells are correlated, so the test is on the strict side.
"""

import argparse
import math
from pathlib import Path

import numpy as np
import pandas as pd

CONFIDENCE = 0.95
SIGNIFICANCE = 0.001
MAX_ERROR = 0.02
BANDS = {"0": 0, "1-999": 999, "1k-10k": 9_999, "10k-100k": 99_999, "100k+": math.inf}


def read_results(directory, kind):
    return pd.concat(map(pd.read_parquet, sorted(directory.glob(f"*.{kind}.parquet"))), ignore_index=True)


def score_cells(cells):
    estimate, low, high, truth = (cells[name] for name in ("estimate", "low", "high", "truth"))
    tolerance = 1e-9 * truth.abs() + 1e-7
    has_bounds = low.notna() & high.notna()
    is_null = estimate.isna() & ~has_bounds
    is_covered = ((low.fillna(estimate) - tolerance <= truth) & (truth <= high.fillna(estimate) + tolerance)).astype(
        int
    )
    error = (estimate - truth).abs()
    has_rows = cells["row_count"] > 0
    is_point = has_bounds & (low == high)
    return cells.assign(
        band=pd.cut(cells["row_count"], [-1, *BANDS.values()], labels=list(BANDS)),
        covered=is_covered.where(truth.notna()),
        certified=(np.maximum(high - estimate, estimate - low) <= MAX_ERROR * estimate.abs()).where(truth.notna()),
        gross=((error > MAX_ERROR * truth.abs() + tolerance) & (error > 1.5 * (high - low))).where(truth.notna()),
        wrong_point=is_point & (is_covered == 0) & (truth.notna() | (has_rows & estimate.notna())),
        wrong_null=is_null & truth.notna(),
        unmarked_empty=~has_rows & ~cells["may_be_empty"],
        wrong_met=cells["max_error_met"]
        & (((high - low) / 2 > MAX_ERROR * estimate.abs() + tolerance) | (estimate.isna() != truth.isna())),
    ).astype({"certified": float, "gross": float})


def compute_p_value(cell_count, miss_count):
    """Returns the probability of at least `miss_count` misses at the stated confidence, or 1 if those are expected."""
    if miss_count <= cell_count * (1 - CONFIDENCE):
        return 1.0
    counts = np.arange(1, cell_count + 1)
    log_ratios = np.log((cell_count - counts + 1) / counts * (1 - CONFIDENCE) / CONFIDENCE)
    return np.exp(cell_count * math.log(CONFIDENCE) + np.cumsum(log_ratios))[miss_count - 1 :].sum()


def summarize_cells(cells, keys):
    """Returns percentages by `keys`. `gross` is the mean over answers of the share of their cells."""
    scored = cells.dropna(subset="covered")
    summary = scored.groupby(keys, observed=True).agg(
        cells=("covered", "size"), covered=("covered", "mean"), certified=("certified", "mean")
    )
    answer_keys = list(dict.fromkeys([*keys, "run", "state", "query"]))
    summary["gross"] = scored.groupby(answer_keys, observed=True)["gross"].mean().groupby(keys, observed=True).mean()
    miss_counts = (summary["cells"] * (1 - summary["covered"])).round().astype(int)
    summary["fails"] = [
        compute_p_value(*pair) < SIGNIFICANCE for pair in zip(summary["cells"], miss_counts, strict=True)
    ]
    summary[["covered", "certified", "gross"]] *= 100
    summary["gross_cells"] = scored.groupby(keys, observed=True)["gross"].sum().astype(int)
    return summary.round({"covered": 2, "certified": 1, "gross": 5})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    directory = parser.parse_args().output_directory
    cells, outcomes = score_cells(read_results(directory, "cells")), read_results(directory, "outcomes")
    sections = [summarize_cells(cells, keys) for keys in (["table", "band"], ["query_class", "band"], ["table"])]
    sections.append(summarize_cells(cells[cells["row_count"] >= 10_000], ["cluster", "placement", "state"]))
    for keys in (["table", "query_class", "band"], ["table", "query", "aggregate"]):
        sections.append(summarize_cells(cells, keys).query("fails"))
    claims = cells.groupby(["table", "query", "state"])[
        ["wrong_point", "wrong_null", "unmarked_empty", "wrong_met"]
    ].sum()
    sections.append(claims[claims.any(axis=1)])
    is_wrong = (outcomes["missing_group_count"] > 0) | (
        (outcomes["selection_error"] > MAX_ERROR) & outcomes["max_error_met"].eq(True)
    )
    sections.append(outcomes.loc[is_wrong, ["run", "state", "query", "missing_group_count", "selection_error"]])
    sections.append(outcomes.groupby(["cluster", "state", "status"])["seconds"].agg(["size", "median", "max"]).round(2))
    print("\n\n".join(section.to_string() for section in sections))


if __name__ == "__main__":
    main()
