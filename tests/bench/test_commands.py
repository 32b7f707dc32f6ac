import json

import pytest
from click.testing import CliRunner

from draftmark.cli.main import main

DATASET = ["--generator", "payments", "--rows", "2e4"]


def run_bench(cluster, command, *arguments, exit_code=0):
    options = ["--directory", str(cluster.directory), *DATASET, "--json", "-"]
    result = CliRunner().invoke(main, ["bench", command, *options, *arguments], catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return json.loads(result.stdout)


def test_ingest_then_verify_and_load(cluster):
    report = run_bench(cluster, "ingest", "--batch-rows", "3000")
    assert report["ingest latency"][1]["max_ms"] is not None

    assert run_bench(cluster, "verify", "--queries", "20", "--threads", "2")["is_verified"]
    report = run_bench(cluster, "verify", "--queries", "5", "--threads", "2", "--seed", "2", exit_code=1)
    assert report["exact answers that differ from DuckDB"]

    load_options = ["--rate", "10", "--duration", "2", "--warmup", "0", "--processes", "1", "--query-seed", "1"]
    report = run_bench(cluster, "load", *load_options, "--ingest-rate", "1000", "--ingest-processes", "1")
    assert (report["query_count"], report["failure_count"], report["ingest_row_count"]) == (20, 0, 2000)
    assert sum(row["missing"] for row in report["checked answers by class"]) == 0


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["ingest"], "pass either --directory or --url"),
        (["accuracy", "--rows", "1.5"], "not an integer"),
        (["accuracy", "--mode", "auto"], "needs a cluster"),
        (["suite", "--table", "fright*"], "matches none of freight,"),
    ],
)
def test_bad_options_are_refused(arguments, message):
    result = CliRunner().invoke(main, ["bench", *arguments])
    assert result.exit_code == 2 and message in result.output
