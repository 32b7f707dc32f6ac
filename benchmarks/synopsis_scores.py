"""Scores the synopses that `synopsis_builder` saved, for several budgets of sampled rows, and their sample alone.

python -m benchmarks.synopsis_scores CACHE_DIRECTORY SYNOPSES_FILE freight --seed 11 --rows 4e8 --budget 6e6
"""

import time
from pathlib import Path

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.model_comparison import TUNING_SEED, Workload, format_summary, score_estimator
from benchmarks.synopsis_builder import load_synopses
from draftmark.model.estimation.model_set import DEFAULT_EFFORT, ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.synopsis.parts import Grid, Tier


class BudgetedEstimator:
    def __init__(self, model_set, effort):
        self._model_set, self._effort = model_set, effort

    @property
    def diagnostics(self):
        return self._model_set.diagnostics

    def estimate_groups(self, aggregation, confidence):
        return self._model_set.estimate_groups(aggregation, confidence, effort=self._effort)


def remove_models(synopsis):
    """Keep the sample, and of the grids only each stratum's row count, without which a group could be missing."""

    def count_rows(tier):
        grid = tier.totals
        return Tier(tier.codes, Grid(grid.starts[:1], grid.ends[-1:], grid.values[..., :1].sum(0, keepdims=True)))

    sets = [replace(each, tiers=tuple(map(count_rows, each.tiers))) for each in synopsis.stratum_sets]
    return replace(synopsis, stratum_sets=tuple(sets))


def store_synopses(schema, synopses):
    """Lay out every stratum set, so that no query pays for that. Empties the list `synopses`."""
    start_s, models = time.process_time(), []
    while synopses:
        models.append(stored := StoredSynopsis(synopses.pop(0)))
        for columns in stored.stratum_codes:
            stored.get_stored_set(columns)
    sizes = ", ".join(f"{each.row_count:,} rows ({each.sample_rate:.2%} sampled)" for each in models)
    resident_bytes = sum(each.measure_resident_bytes() for each in models)
    print(f"{sizes}; {resident_bytes / 1e6:,.0f} MB laid out in {time.process_time() - start_s:.1f} s", flush=True)
    return ModelSet(schema, models)


@click.command()
@click.argument("cache_directory", type=Path)
@click.argument("path", type=Path)
@click.argument("table")
@click.option("--seed", default=TUNING_SEED)
@click.option("--rows", "row_count", default=2e7)
@click.option("--budget", "budgets", multiple=True, default=[DEFAULT_EFFORT.sampled_row_budget], type=float)
@click.option("--sample-alone", "is_sample_alone", is_flag=True, help="Remove the models first.")
@click.option("--details", "has_details", is_flag=True, help="Add rows by class and by filter count.")
@click.option("--processes", "process_count", default=1)
def main(cache_directory, path, table, seed, row_count, budgets, is_sample_alone, has_details, process_count):
    workload = Workload(table, seed, row_count, cache_directory=cache_directory)
    synopses = [remove_models(each) if is_sample_alone else each for each in load_synopses(path) if each.row_count]
    model_set = store_synopses(workload.schema, synopses)
    for budget in budgets:
        estimator = BudgetedEstimator(model_set, DEFAULT_EFFORT.reduce_budget(budget))
        scores = score_estimator(workload, estimator, process_count=process_count)
        print(format_summary({f"budget {budget:g}": scores}, has_details))
        print(f"Mean sampled rows read: {np.mean(scores['read_rows']):,.0f}", flush=True)


if __name__ == "__main__":
    main()
