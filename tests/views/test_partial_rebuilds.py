"""After a change of the model format, the newest rows are answered before the others are rebuilt."""

import itertools
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.controller import remote_tasks, training_policy
from draftmark.controller import view as view_module
from draftmark.controller.training_policy import JobKind, TrainingPolicy
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.errors import DraftmarkError
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads
from tests.views.harness import run_scenario, wait_until

DAY_COUNT, DAY_ROW_COUNT = 6, 100


def test_settled_model_is_divided_and_its_newest_days_are_answered_first(tmp_path, monkeypatch):
    monkeypatch.setattr(training_policy, "MIN_REBUILD_ROW_COUNT", DAY_ROW_COUNT)
    plan_jobs = TrainingPolicy.plan_jobs

    def plan_one_rebuild(policy, running_jobs, *arguments):
        jobs = sorted(plan_jobs(policy, running_jobs, *arguments), key=lambda job: job.priority)
        is_first = policy.table.rebuilding_row_count == policy.table.row_count and len(policy.table.models) > 1
        return [job for job in jobs if job.kind is not JobKind.REBUILD or (is_first and not running_jobs)][:1]

    async def scenario(cluster):
        columns = Column("day", ColumnType.TIMESTAMP), Column("cost", ColumnType.DOUBLE)
        schema = TableSchema("events", columns, "events-id", time_column="day")
        await cluster.coordinator.commit_transaction({}, {get_table_key("events"): encode_record(schema)})
        for day in range(1, DAY_COUNT + 1):
            arrays = [
                [int(datetime(2027, 1, day, tzinfo=UTC).timestamp()) * 10**6] * DAY_ROW_COUNT,
                range(DAY_ROW_COUNT),
            ]
            await cluster.acquire_view(await cluster.write_rows(schema, pa.table(arrays, schema=schema.to_arrow())))
        gateway = GatewayService((await cluster.start_gateway("host-b"))[0], SharedReads())
        async with gateway.serve():
            user = await gateway.authenticate_token("")

            def run_sql(sql, mode="model"):
                return gateway.execute_statement(QueryRequest(sql, mode=mode, timeout_ms=120_000), user)

            async def count_rows(condition, mode="model"):
                return (await run_sql(f"SELECT COUNT(*) FROM events WHERE {condition}", mode)).table[0][0].as_py()

            await run_sql("OPTIMIZE TABLE events")
            await cluster.stop_nodes(*cluster.node_ids)
            for module in (view_module, remote_tasks):
                monkeypatch.setattr(module, "MODEL_FORMAT_VERSION", module.MODEL_FORMAT_VERSION + 1)
            with monkeypatch.context() as patch:
                patch.setattr(TrainingPolicy, "plan_jobs", plan_one_rebuild)
                cluster.start_node("node-0")

                async def read_partial_table():
                    (table,) = (await cluster.read_manifest()).tables.values()
                    return table.models[-1].file and table

                table = await wait_until(read_partial_table)
                assert [model.rows.row_count for model in table.models] == [DAY_ROW_COUNT] * DAY_COUNT
                assert all(first.rows.end == second.rows.start for first, second in itertools.pairwise(table.models))
                assert table.rebuilding_row_count == (DAY_COUNT - 1) * DAY_ROW_COUNT
                assert await wait_until(lambda: count_rows("day > '2027-01-05'")) == DAY_ROW_COUNT
                for condition, day_count in (("day >= '2027-01-05'", 2), ("day = '2027-01-01'", 1), ("cost >= 0", 6)):
                    with pytest.raises(DraftmarkError, match="being rebuilt"):
                        await count_rows(condition)
                    assert await count_rows(condition, "auto") == day_count * DAY_ROW_COUNT
            assert await wait_until(lambda: count_rows("TRUE")) == DAY_COUNT * DAY_ROW_COUNT

    run_scenario(tmp_path, scenario, node_count=1)
