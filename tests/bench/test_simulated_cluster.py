from draftmark.bench.simulated_cluster import create_result, group_shards, schedule_jobs
from draftmark.controller.training_policy import JobKind, TrainingPolicy
from draftmark.controller.view import Cut, ModelKind
from draftmark.model.training.sizing import choose_limits, compute_budget_bytes
from tests.model.model_helpers import SCHEMA


def test_many_hosts_get_few_large_windows():
    jobs = schedule_jobs(2_100_000_000, 500)
    assert sum(job.rows.row_count for job in jobs) == 2_100_000_000
    row_counts = [job.reserved_rows.row_count for job in jobs if job.output_kind is not ModelKind.DELTA]
    assert row_counts == [896e6, 1792e6, 128e6, 256e6]


def test_slow_table_on_many_hosts_is_trained_after_a_longer_delay():
    def plan_jobs(age_s):
        models = tuple(map(create_result, schedule_jobs(100_000, 500)))
        policy = TrainingPolicy(models, Cut(age_s * 10**6), None, 8192, host_count=500)
        return policy.plan_background([], {JobKind.FIRST_LEVEL})

    assert not plan_jobs(124) and plan_jobs(125)


def test_a_cover_of_the_replicas_trains_a_model_that_its_rows_can_afford():
    groups = group_shards(SCHEMA, list(range(500)), 500, 10**8)
    assert len(groups) < 220 and sorted(shard_id for group in groups for shard_id in group) == list(range(500))
    max_bytes = compute_budget_bytes(SCHEMA, 10**8, is_settled=False)
    few, many = (choose_limits(SCHEMA, 10**8, max_bytes, count, is_settled=False) for count in (8, len(groups)))
    assert few.budget_bytes == max_bytes and many.budget_bytes < 10**8 * SCHEMA.raw_row_bytes / len(groups)
    assert few.rounding_ratio < many.rounding_ratio and few.max_exact_total_bytes > many.max_exact_total_bytes
