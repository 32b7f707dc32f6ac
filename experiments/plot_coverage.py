"""Plots stated against measured coverage per query class, from the `--cells` of `bench suite` or `bench accuracy`."""

from pathlib import Path

import click
import pyarrow.parquet
from matplotlib.figure import Figure

from draftmark.bench.summary import summarize_cells


@click.command()
@click.argument("cell_files", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--output", required=True, type=click.Path(path_type=Path))
def plot_coverage(cell_files: tuple[Path, ...], output: Path) -> None:
    figure = Figure((7, 4), layout="constrained")
    axes = figure.subplots()
    for index, path in enumerate(cell_files):
        summaries = summarize_cells(pyarrow.parquet.read_table(path), ["mix", "query_class"])
        rows = [(rate, row[f"query_cover_{rate}"]) for row in summaries for rate in (95, 99)]
        offset = 0.1 * (index - (len(cell_files) - 1) / 2)
        axes.scatter([stated + offset for stated, _ in rows], [measured for _, measured in rows], 14, label=path.stem)
    axes.plot([94.5, 100], [94.5, 100], "k--", linewidth=1, label="measured = stated")
    axes.set(xlabel="Stated confidence, %", ylabel="Measured coverage of each query class, %", xticks=[95, 99])
    axes.legend(loc="lower right")
    figure.savefig(output, dpi=110)


if __name__ == "__main__":
    plot_coverage()
