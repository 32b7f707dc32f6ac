import asyncio

import msgspec
import pytest

from draftmark.cluster.admin import update_settings
from draftmark.controller.model_budget import ModelBudget
from draftmark.controller.training_policy import JobKind, TrainingJob, TrainingPolicy
from draftmark.controller.view import (
    Cut,
    Manifest,
    ModelKind,
    ModelRecord,
    RowRange,
    TableView,
    WindowOrigin,
    decode_view,
)
from draftmark.coordinator.records import ClusterSettings, decode_record
from draftmark.model.training.sizing import MAX_WINDOW_BYTES, compute_budget_bytes
from draftmark.storage.model_files import FileReference
from tests.model.model_helpers import SCHEMA
from tests.views.harness import TIMEOUT_S, InProcessCluster, count_modelled_rows, wait_until

ROW_COUNTS = [20_000_000 * 3**level for level in reversed(range(10))]


def create_window(rows, size_bytes, max_bytes=None):
    return ModelRecord(rows, ModelKind.SETTLED, FileReference("0" * 32, int(size_bytes), ("node-0",)), max_bytes)


def shrink_tables(table_count, budget_bytes, min_window_bytes=0):
    """Run the jobs that the budget causes. Return the initial and final window sizes, and the job count."""
    schemas = {name: msgspec.structs.replace(SCHEMA, table_id=name) for name in map(str, range(table_count))}
    windows = [
        create_window(RowRange(Cut(tick), Cut(tick + 1), count), compute_budget_bytes(SCHEMA, count, True))
        for tick, count in enumerate(ROW_COUNTS)
    ]
    tables = dict.fromkeys(schemas, TableView(tuple(windows)))
    for job_count in range(1000):
        budget = ModelBudget(budget_bytes, schemas, Manifest(tables))
        oversize_bytes = budget.compute_oversize_bytes()
        jobs = [
            (name, job)
            for name, table in tables.items()
            for job in TrainingPolicy(table.models, Cut(11), None, 8192, oversize_bytes).plan_background(
                [], set(JobKind)
            )
        ]
        if not jobs:
            sizes = [model.file.size_bytes for table in tables.values() for model in table.models]
            return [model.file.size_bytes for model in windows] * table_count, sizes, job_count
        name, job = jobs[0]
        max_bytes = budget.compute_max_bytes(schemas[name], job.rows, job.output_kind)
        tables[name] = tables[name].replace_models(create_window(job.rows, max(max_bytes, min_window_bytes), max_bytes))
    pytest.fail("retraining does not end")


def test_settled_sizes_meet_the_targets():
    for row_count, max_share in ((50_000_000, 0.04), (1_000_000_000, 0.01), (5_000_000_000, 0.003)):
        assert compute_budget_bytes(SCHEMA, row_count, True) < max_share * row_count * SCHEMA.raw_row_bytes
    sizes = [compute_budget_bytes(SCHEMA, int(1.5**power), True) for power in range(75)]
    assert sizes == sorted(sizes) and sizes[-1] == MAX_WINDOW_BYTES


@pytest.mark.parametrize(
    ("host_count", "kind", "is_limited"),
    [
        (50, JobKind.FIRST_LEVEL, True),
        (50, JobKind.MERGE, False),
        (10, JobKind.FIRST_LEVEL, True),
        (3, JobKind.FIRST_LEVEL, False),
    ],
)
def test_first_level_windows_have_a_fixed_limit_on_many_hosts(host_count, kind, is_limited):
    base, window = (create_window(RowRange(Cut(tick), Cut(tick + 1), 300_000_000), 1) for tick in (1, 2))
    base = msgspec.structs.replace(base, origin=WindowOrigin(300_000_000, "node-0"))
    job = TrainingJob(kind, (window,), ModelKind.WINDOW, base)
    budget = ModelBudget(ClusterSettings().model_budget_bytes, {}, Manifest({}), host_count)
    assert (budget.compute_job_bytes(SCHEMA, job) <= 50_000_000) == is_limited
    assert (budget.describe_base(SCHEMA, job).max_bytes <= 150_000_000) == is_limited


def test_default_budget_does_not_limit_one_large_table():
    initial_sizes, sizes, job_count = shrink_tables(1, ClusterSettings().model_budget_bytes)
    assert sizes == initial_sizes and job_count == 0


@pytest.mark.parametrize(("table_count", "budget_bytes"), [(1, 4e9), (8, 32e9), (3, 1e8)])
def test_largest_windows_shrink_until_the_models_fit(table_count, budget_bytes):
    initial_sizes, sizes, job_count = shrink_tables(table_count, budget_bytes)
    assert 0.55 * budget_bytes < sum(sizes) <= 0.75 * budget_bytes and job_count <= len(sizes)
    assert all(size == initial for initial, size in zip(initial_sizes, sizes, strict=True) if initial < min(sizes) + 1)


def test_windows_that_cannot_shrink_are_retrained_once():
    _, sizes, job_count = shrink_tables(2, 1e7, min_window_bytes=9e6)
    assert job_count == len(sizes)


def test_records_without_budget_fields_decode():
    model = [[[0, {}], [5, {}], 100], 1, ["0" * 32, 64, ["node-0"]]]
    manifest = decode_view(b"\1" + msgspec.msgpack.encode({"tables": {"t": {"models": [model]}}}), Manifest)
    assert manifest.tables["t"].models[0].max_bytes is None
    assert decode_record(b'{"format_version": 1}', ClusterSettings).model_budget_bytes == 32_000_000_000


def test_lowering_the_setting_retrains_a_published_window(tmp_path):
    async def scenario():
        async with InProcessCluster(tmp_path) as cluster:
            schema = await cluster.create_table()
            await cluster.insert_rows(schema, 100_000)
            await cluster.views.optimize_table(schema, TIMEOUT_S)
            size_bytes = (await cluster.acquire_view()).get_table_statistics(schema).model_bytes
            await update_settings(cluster.context, {"model_budget_bytes": size_bytes})

            async def is_within_budget():
                return (await cluster.acquire_view()).get_table_statistics(schema).model_bytes <= 0.75 * size_bytes

            await wait_until(is_within_budget)
            assert count_modelled_rows(await cluster.acquire_view(), schema) == 100_000

    asyncio.run(scenario())
