"""A table learns in the background, while its models keep answering and rows are inserted and deleted."""

from draftmark.controller import delta_jobs, learning
from draftmark.controller.model_messages import REPORT_DEMAND, ControlDemand
from draftmark.controller.training_policy import JobKind, TrainingPolicy
from draftmark.gateway.query_shapes import substitute_measures
from draftmark.model.fitting.learned_controls import LearnedMeasure, LearnedSet
from draftmark.node import shard_trainer
from draftmark.sql.aggregation import Aggregation, And, Measure, RangeCondition
from tests.backup.harness import Operator
from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario, wait_for_state, wait_until
from tests.views.test_successors import count_exactly, open_sql_runner, suspend_rebuilds

CONDITION = RangeCondition("cost", ((1.2345, None),))
MEASURE = LearnedMeasure(And((CONDITION,)))


async def create_settled_table(cluster):
    schema = await cluster.create_table()
    await cluster.insert_rows(schema, 100_000)
    await cluster.views.optimize_table(schema, TIMEOUT_S)
    return schema


async def report_demands(cluster, schema):
    demands = [ControlDemand(schema.table_id, each, "", 100) for each in (MEASURE, LearnedSet(("lane",)))]
    context = cluster.context
    await context.rpc_client.call(context.topology.controller.address, REPORT_DEMAND, demands, TIMEOUT_S)
    await wait_for_state(cluster, schema, "retraining")


def estimate_count(view, schema):
    """Return whether the estimate reads the learned measure, and its bounds."""
    original, model_set = Aggregation(And(), (), (Measure("count", filter=CONDITION),)), view.get_model_set(schema)
    aggregation = substitute_measures(schema, original, model_set, view.list_learned_measures(schema, ""))
    (interval,) = model_set.estimate_groups(aggregation, 0.95).measures
    return aggregation != original, interval.low[0].as_py(), interval.high[0].as_py()


def test_the_deltas_of_a_successor_have_another_merger(tmp_path, monkeypatch):
    monkeypatch.setattr(learning, "MIN_DELAY_US", 0)
    first_merger_ids, build_remote_model = {}, delta_jobs.build_remote_model

    def record_merger(context, node_id, request):
        first_merger_ids.setdefault(bool(request.learned_controls), node_id)
        return build_remote_model(context, node_id, request)

    async def scenario(cluster):
        schema = await create_settled_table(cluster)
        with suspend_rebuilds(monkeypatch):
            await report_demands(cluster, schema)
            monkeypatch.setattr(delta_jobs, "build_remote_model", record_merger)
            await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        assert first_merger_ids[False] != first_merger_ids[True]

    run_scenario(tmp_path, scenario)


def test_learning_survives_a_failover_under_inserts_and_stays_out_of_backups(tmp_path, monkeypatch):
    monkeypatch.setattr(learning, "MIN_DELAY_US", 0)

    async def scenario(cluster):
        schema, row_count = await create_settled_table(cluster), 100_000

        async def insert_and_estimate():
            nonlocal row_count
            view = await cluster.acquire_view(await cluster.insert_rows(schema, 100))
            row_count += 100
            assert (view.status, count_modelled_rows(view, schema)) == ("complete", row_count)
            return estimate_count(view, schema)

        with suspend_rebuilds(monkeypatch):
            await report_demands(cluster, schema)
            assert not (await insert_and_estimate())[0]
            await cluster.stop_nodes(cluster.context.topology.controller.node_id)
            assert not (await insert_and_estimate())[0]

        async def reads_learned_measure():
            return (await insert_and_estimate())[0]

        await wait_until(reads_learned_measure)
        _, low, high = await insert_and_estimate()
        async with open_sql_runner(cluster) as run_sql:
            result = await wait_until(lambda: run_sql("SELECT COUNT(*) FROM events WHERE cost >= 1.2345"))
            assert low == high == result.table[0][0].as_py()

            await (operator := Operator(cluster, run_sql)).write_backup()
            await run_sql("DROP TABLE events")
            await operator.restore_backup()
            assert await count_exactly(run_sql) == row_count
        (restored,) = (await operator.read_tables()).values()
        assert restored.columns == schema.columns

    run_scenario(tmp_path, scenario)


def test_deletion_does_not_wait_for_learning(tmp_path, monkeypatch):
    monkeypatch.setattr(learning, "MIN_DELAY_US", 0)
    plan_rebuilds = TrainingPolicy._plan_rebuilds

    async def scenario(cluster):
        schema = await create_settled_table(cluster)
        monkeypatch.setattr(
            TrainingPolicy,
            "_plan_rebuilds",
            lambda *arguments: [job for job in plan_rebuilds(*arguments) if job.kind is JobKind.SUBTRACT],
        )
        await report_demands(cluster, schema)
        async with open_sql_runner(cluster) as run_sql:
            await run_sql("DELETE FROM events WHERE cost < 0.5")
            row_count = await count_exactly(run_sql)
        assert 0 < row_count < 100_000
        assert (
            count_modelled_rows(await cluster.acquire_view(await cluster.views.read_acknowledged_tick()), schema)
            == row_count
        )

    run_scenario(tmp_path, scenario, node_count=1)


def test_failing_control_does_not_stop_inserts(tmp_path, monkeypatch):
    def raise_error(*_):
        raise RuntimeError("the measure cannot be computed")

    async def scenario(cluster):
        schema = await create_settled_table(cluster)
        await report_demands(cluster, schema)
        monkeypatch.setattr(learning, "MIN_DELAY_US", 10**12)
        view = await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        view.check_backlog(schema)
        assert (count_modelled_rows(view, schema), view.get_learned_controls(schema)) == (100_100, ())
        await wait_for_state(cluster, schema, "ok")

    monkeypatch.setattr(learning, "MIN_DELAY_US", 0)
    monkeypatch.setattr(shard_trainer, "add_learned_values", raise_error)
    with suspend_rebuilds(monkeypatch):
        run_scenario(tmp_path, scenario, node_count=1)
