"""The simulator's command line: python -m tests.simulation --seed-count 10000 --process-count 12"""

import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import click

from tests.simulation.run import run_seed


def _try_seed(seed: int) -> Counter[str] | str:
    try:
        return run_seed(seed).event_counts
    except Exception as error:
        return f"seed {seed}: {error!r}"


@click.command()
@click.option("--first-seed", default=0, show_default=True)
@click.option("--seed-count", default=1000, show_default=True)
@click.option("--process-count", default=2, show_default=True)
def main(first_seed: int, seed_count: int, process_count: int) -> None:
    """Run the replication simulator, and print the failed seeds and how often each event occurred."""
    started_at_s = time.monotonic()
    event_counts: Counter[str] = Counter()
    failure_count = 0
    with ProcessPoolExecutor(process_count) as executor:
        for outcome in executor.map(_try_seed, range(first_seed, first_seed + seed_count), chunksize=10):
            if isinstance(outcome, str):
                failure_count += 1
                click.echo(outcome)
            else:
                event_counts += outcome
    for name, count in sorted(event_counts.items()):
        click.echo(f"{count:>12,} {name}")
    click.echo(f"{failure_count} of {seed_count} seeds failed in {time.monotonic() - started_at_s:.0f} s")
    raise SystemExit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
