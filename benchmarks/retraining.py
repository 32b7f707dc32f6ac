"""Query latency and freshness while every shard retrains, without and then with the training scheduler.

python -m benchmarks.retraining

Without the scheduler, training threads have normal priority and do not wait for a slot of their host.
"""

import json
import os
import tempfile
from pathlib import Path

from benchmarks.throughput import Benchmark, create_parser, format_summary, summarize_traffic

# Python imports sitecustomize at startup, and reports an exception there without stopping.
_SITECUSTOMIZE_SOURCE = """
import os
import traceback
from unittest import mock

try:
    mock.patch("draftmark.node.training_threads.TRAINING_NICENESS", 0).start()
    mock.patch("draftmark.node.training_threads.MIN_SPARE_SLOT_COUNT", 1000).start()
    for module in ("shard_trainer", "training_threads"):
        mock.patch(f"draftmark.node.{module}.count_training_slots", lambda: 1000).start()
except Exception:
    traceback.print_exc()
    os._exit(1)
"""


def main() -> None:
    parser = create_parser(__doc__.splitlines()[0])
    parser.set_defaults(rows=120_000_000, dataset_rows=400_000_000, duration=24, check=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "sitecustomize.py").write_text(_SITECUSTOMIZE_SOURCE)
        python_path = os.pathsep.join(filter(None, [directory, os.environ.get("PYTHONPATH")]))
        benchmark, reports = Benchmark(Path(directory), options), {}
        with benchmark.run_cluster({**os.environ, "PYTHONPATH": python_path}):
            benchmark.load_table()
            reports["unscheduled"] = benchmark.run_traffic("retrain")
        with benchmark.run_cluster():
            reports["scheduled"] = benchmark.run_traffic("retrain")
    if options.json:
        options.json.write_text(json.dumps(reports, indent=1))
    for name, (queries, ingest) in reports.items():
        print(format_summary({"training": name} | summarize_traffic(queries, ingest)))


if __name__ == "__main__":
    main()
