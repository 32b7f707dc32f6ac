"""A seeded feed whose values, texts, NULLs and times drift, through real nodes and a gateway."""

import asyncio
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column
from draftmark.cluster.admin import update_settings
from draftmark.controller import training, training_policy
from draftmark.controller.model_budget import FILE_SHARE
from draftmark.controller.view import ModelKind, PlanFit
from draftmark.gateway.runs import building
from draftmark.gateway.runs.run_files import RunInfo
from draftmark.model.coding.synopsis_format import LOSSLESS, encode_synopsis
from draftmark.model.fitting import dictionary_limits, folding, grid_limits, reports
from draftmark.model.fitting.files import EncodedFile
from draftmark.model.fitting.limits import count_reducible_values
from draftmark.model.fitting.messages import decode_plan
from draftmark.model.fitting.size_limits import SampleExcess
from draftmark.model.fitting.time_buckets import HOUR
from draftmark.node import model_builder
from draftmark.process.formats import FORMATS
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition
from draftmark.storage.model_transfer import FileDownload
from tests.gateway.test_run_planning import WINDOW, create_record, list_files
from tests.model.fitting_tables import START_US, convert_times, encode_texts, plan_rows
from tests.model.model_helpers import list_groups, list_misses
from tests.model.test_drifting_rows import ROW_COUNT, create_rows, draw_large_delays
from tests.views.harness import run_scenario, wait_until
from tests.views.test_successors import open_sql_runner

TYPES = {"ts": ColumnType.TIMESTAMP, "lane": ColumnType.TEXT, "note": ColumnType.TEXT}
COLUMNS = tuple(Column(name, TYPES.get(name, ColumnType.DOUBLE)) for name in (*TYPES, "weight", "cost", "surcharge"))
FIRST_ROW_COUNT, FIRST_HOUR_COUNT, BATCH_ROW_COUNT = 600_000, 60, 40_000
MEASURES = Measure("count"), Measure("sum", "cost"), Measure("avg", "weight")
FILTER = And((RangeCondition("weight", ((7.3, None),)), RangeCondition("cost", ((None, 61.7),))))
LANE_TOTALS = Aggregation(FILTER, (ColumnKey("lane"),), MEASURES)
IS_EARLY = RangeCondition("ts", ((None, START_US + FIRST_HOUR_COUNT * HOUR - 1),))
EARLY_TOTALS = Aggregation(And((*FILTER.operands, IS_EARLY)), (ColumnKey("lane"),), MEASURES)
MAX_DICTIONARY_BYTES, MAX_LISTED_COUNT, MAX_GRID_VALUE_COUNT = 1_000_000, 20_000, 150_000

# Each maps a generator, the ordinary columns and the batch's index to the columns that differ.
DRIFTS = {
    "storm": lambda random, columns, index: {"surcharge": np.full(BATCH_ROW_COUNT, 40.0)},
    "units": lambda random, columns, index: {"cost": columns["cost"] * 1e6, "weight": columns["weight"] * 1e-6},
    "sentinels": lambda random, columns, index: {
        "cost": np.where(random.random(BATCH_ROW_COUNT) < 0.6, -3.4e38, columns["cost"])
    },
    "nulls": lambda random, columns, index: {
        "cost": pa.array(columns["cost"], mask=random.random(BATCH_ROW_COUNT) < 0.9)
    },
    "new lanes": lambda random, columns, index: {"lane": encode_texts(random.integers(30, 400, BATCH_ROW_COUNT))},
    "trips": lambda random, columns, index: {"note": encode_texts(index * 10**6 + np.arange(BATCH_ROW_COUNT) // 3)},
    "payloads": lambda random, columns, index: {
        "note": pa.array([f"{index} {row:0200}" for row in range(BATCH_ROW_COUNT)]).dictionary_encode()
    },
    "late rows": lambda random, columns, index: {
        "ts": columns["ts"]
        - (random.random(BATCH_ROW_COUNT) < 0.01) * random.integers(500 * HOUR, size=BATCH_ROW_COUNT)
    },
}


class DriftingTable:
    def __init__(self, monkeypatch, seed=0):
        monkeypatch.setattr(training_policy, "IDLE_INTERVAL_US", 0)
        self.random, self.rows, self._hour = np.random.default_rng(seed), None, 0

    async def create(self, cluster):
        self._cluster, self.schema = cluster, await cluster.create_table(columns=COLUMNS, time_column="ts")
        await self.insert_batch(None, FIRST_ROW_COUNT, FIRST_HOUR_COUNT)

    async def insert_batch(self, drift_name, row_count=BATCH_ROW_COUNT, hour_count=4):
        random, weights = self.random, self.random.lognormal(2, 1, row_count)
        columns = {
            "ts": START_US + self._hour * HOUR + random.integers(hour_count * HOUR, size=row_count),
            "lane": encode_texts(random.integers(30, size=row_count)),
            "note": encode_texts(random.integers(3, size=row_count)),
            "weight": weights,
            "cost": weights * random.uniform(2, 8, row_count),
            "surcharge": 40.0 * (random.random(row_count) < 0.0005),
            "mode": encode_texts(random.integers(7, size=row_count)),
        }
        columns |= DRIFTS[drift_name](random, columns, self._hour) if drift_name else {}
        columns["ts"], self._hour = convert_times(columns["ts"]), self._hour + hour_count
        rows = pa.table(columns).select(self.schema.to_arrow().names)
        self.rows = pa.concat_tables(filter(None, [self.rows, rows]), promote_options="default")
        await self._cluster.acquire_view(await self._cluster.write_rows(self.schema, rows))

    async def wait_for_windows(self, condition=lambda table: True):
        async def read_table():
            await self._cluster.views.acquire_current_view(1)
            table = (await self._cluster.read_manifest()).tables[self.schema.table_id]
            is_trained = all(each.file and each.kind is not ModelKind.DELTA for each in table.models)
            return (
                is_trained and not table.successor and table.row_count == len(self.rows) and condition(table) and table
            )

        return await wait_until(read_table)

    async def get_model_set(self):
        """Return the models of a view that has the files of the current manifest."""

        async def get_current_models():
            tick = (await self._cluster.views.acquire_current_view(1)).tick
            view = await self._cluster.acquire_view(tick)
            self._cluster.views._models.start_compactions(tick)
            loaded = view._loaded.tables[self.schema.table_id]
            digests = [each.file.digest for each in view._loaded.manifest.tables[self.schema.table_id].models]
            has_stand_ins = [digest for run in loaded.runs for digest in run.info.digests] != digests
            return not has_stand_ins and view.get_model_set(self.schema)

        return await wait_until(get_current_models)

    async def measure_early_widths(self):
        """Return the median relative width of each measure."""
        cells = np.array(
            [*list_groups((await self.get_model_set()).estimate_groups(EARLY_TOTALS, 0.95)).values()], float
        )
        cells = cells[cells[:, 0, 0] > 1000]
        return np.median((cells[..., 2] - cells[..., 1]) / cells[..., 0], axis=0)

    async def decode_files(self, table):
        async def read_file(file):
            return bytes(await FileDownload(self._cluster.context, file).fetch_content())

        return [
            EncodedFile(await read_file(model.file), decode_plan(await read_file(model.plan))).decode_synopsis()
            for model in table.models
        ]


@pytest.mark.parametrize("seed", range(2))
def test_drifting_feed_stays_covered_bounded_and_loadable(tmp_path, monkeypatch, seed):
    for module in (dictionary_limits, folding):
        monkeypatch.setattr(module, "MAX_DICTIONARY_BYTES", MAX_DICTIONARY_BYTES)
    monkeypatch.setattr(dictionary_limits, "MAX_LISTED_VALUE_COUNT", MAX_LISTED_COUNT)
    monkeypatch.setattr(grid_limits, "MAX_GRID_VALUE_COUNT", MAX_GRID_VALUE_COUNT)
    budget_bytes = 8_000_000

    async def scenario(cluster):
        await update_settings(cluster.context, {"model_budget_bytes": budget_bytes})
        await (table := DriftingTable(monkeypatch, seed)).create(cluster)
        totals = Counter()

        async def check_view(*aggregations):
            """A view with a model that cannot be loaded raises an error that is not retryable, or times out."""

            async def get_model_set():
                return (await cluster.acquire_view()).get_model_set(table.schema)

            model_set = await wait_until(get_model_set)
            for aggregation in (LANE_TOTALS, EARLY_TOTALS, *aggregations):
                misses, cell_count = await asyncio.to_thread(list_misses, model_set, table.rows, aggregation)
                assert all(low < high for *_, (_, low, high) in misses), misses
                totals.update(misses=len(misses), cells=cell_count)

        async with open_sql_runner(cluster) as run_sql:
            for index, name in enumerate(table.random.permutation(list(DRIFTS))):
                if index == 2 + 2 * seed:
                    await run_sql("ALTER TABLE events ADD COLUMN mode TEXT")
                    table.schema = replace(table.schema, columns=(*COLUMNS, Column("mode", ColumnType.TEXT)))
                has_mode = len(table.schema.columns) > len(COLUMNS)
                by_mode = [Aggregation(FILTER, (ColumnKey("mode"),), MEASURES)] * has_mode
                for _ in range(2):
                    await table.insert_batch(name)
                    await check_view(*by_mode)
                if index % 4 == 3:
                    await run_sql(f"DELETE FROM events WHERE lane = '{index}'")
                    table.rows = table.rows.filter(pc.not_equal(table.rows["lane"], str(index)))
                    await table.wait_for_windows()
                    await check_view(*by_mode)
        view = await table.wait_for_windows()
        await check_view()
        assert totals["misses"] < 0.05 * totals["cells"] and view.training_error is None
        assert sum(each.size_bytes for each in view.models) < 2.5 * FILE_SHARE * budget_bytes
        for synopsis in await table.decode_files(view):
            assert count_reducible_values(synopsis) < 2 * MAX_GRID_VALUE_COUNT
        for stored in (await table.get_model_set()).models:
            assert stored.synopsis.dictionaries["note"].nbytes <= MAX_DICTIONARY_BYTES
            assert ("note",) not in stored.stratum_sets or len(stored.synopsis.dictionaries["note"]) <= MAX_LISTED_COUNT

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("drift_name", ["storm", "units"])
def test_drift_leaves_the_intervals_of_earlier_rows_and_renews_the_plan(tmp_path, monkeypatch, drift_name):
    async def scenario(cluster):
        await (table := DriftingTable(monkeypatch)).create(cluster)
        first_plan = (await table.wait_for_windows()).plan
        await table.insert_batch(None)
        await table.wait_for_windows()
        widths = await table.measure_early_widths()
        await table.insert_batch(drift_name)
        view = await table.wait_for_windows()
        assert [each.plan_fit for each in view.models] == [PlanFit.TYPICAL, PlanFit.TYPICAL, PlanFit.ATYPICAL]
        assert (await table.measure_early_widths() < 1.5 * widths).all()
        await table.insert_batch(drift_name)
        await table.insert_batch(drift_name)
        await table.wait_for_windows(lambda view: view.plan.file.digest != first_plan.file.digest)
        assert (await table.measure_early_widths() < 1.5 * widths).all()

    run_scenario(tmp_path, scenario)


def test_plan_expires_if_its_deltas_omit_a_text_that_their_window_lists(tmp_path, monkeypatch):
    async def scenario(cluster):
        await (table := DriftingTable(monkeypatch)).create(cluster)
        assert not (await table.wait_for_windows()).plan.is_expired
        monkeypatch.setattr(dictionary_limits, "_MAX_NEW_TEXT_BYTES", 1_000_000)
        await table.insert_batch("payloads")
        view = await table.wait_for_windows()
        assert "note" in (await table.decode_files(view))[-1].sample.columns and view.plan.is_expired

    run_scenario(tmp_path, scenario)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an expired plan first serves an eighth of the rows")
def test_delta_keeps_long_texts_that_an_earlier_window_lists(tmp_path, monkeypatch):
    payloads = DRIFTS["payloads"](None, None, 0)
    monkeypatch.setitem(DRIFTS, "catalog", lambda *_: payloads)
    monkeypatch.setattr(dictionary_limits, "_MAX_NEW_TEXT_BYTES", 1_000_000)

    async def scenario(cluster):
        await (table := DriftingTable(monkeypatch)).create(cluster)
        await table.wait_for_windows()
        await table.insert_batch("catalog")
        await table.wait_for_windows()
        monkeypatch.setattr(training_policy.TrainingPolicy, "_plan_windows", lambda *_: iter(()))
        await table.insert_batch("catalog")
        view = (await cluster.read_manifest()).tables[table.schema.table_id]
        assert "note" in (await table.decode_files(view))[-1].sample.columns

    run_scenario(tmp_path, scenario)


def test_window_that_version_3_has_thinned_is_fitted_again_after_the_upgrade(tmp_path, monkeypatch):
    fit_synopsis, describe_file = reports.fit_synopsis, model_builder._describe_file

    def fit_with_raised_level(schema, plan, chunks, level, *arguments):
        return fit_synopsis(schema, plan, chunks, level and level + 24, *arguments)

    async def scenario(cluster):
        with monkeypatch.context() as patch:
            patch.setattr(training, "get_active_formats", lambda: FORMATS[3])
            patch.setattr(
                model_builder, "_describe_file", lambda *each: replace(describe_file(*each), plan_fit=PlanFit.UNKNOWN)
            )
            await (table := DriftingTable(monkeypatch)).create(cluster)
            await table.wait_for_windows()
            widths = await table.measure_early_widths()
            patch.setattr(reports, "fit_synopsis", fit_with_raised_level)
            await table.insert_batch(None)
            old_view = await table.wait_for_windows()
        view = await table.wait_for_windows(lambda view: all(each.plan_fit is PlanFit.TYPICAL for each in view.models))
        assert view.models[0].file.digest == old_view.models[0].file.digest
        first, second = await table.decode_files(view)
        assert second.sample.level <= first.sample.level + 1
        assert (await table.measure_early_widths() < 1.5 * widths).all()

    run_scenario(tmp_path, scenario)


def test_gateway_adds_no_atypical_window_to_typical_ones():
    records = [create_record(WINDOW, tick, tick + 1, f"plan-{min(tick, 2)}") for tick in range(7)]
    records[4] = replace(records[4], plan_fit=PlanFit.ATYPICAL)
    spans = [job.span[:2] for job in list_files(records).plan_serving([], 0, None)]
    assert spans == [(0, 1), (1, 2), (2, 4), (4, 5), (5, 7)]


def test_gateway_that_thins_a_run_with_many_huge_values_keeps_its_other_rows():
    schema, pilot = create_rows(0)
    _, rows = create_rows(1, delay=draw_large_delays(1e12))
    synopsis = folding.fit_synopsis(schema, plan_rows(schema, pilot), [rows], 12, 1, SampleExcess(1e9))
    record = create_record(WINDOW, 0, 1)
    info = RunInfo((record.file.digest,), replace(record.rows, row_count=ROW_COUNT), "", 0, 100_000)
    builder = building._RunBuilder(building.BuildRequest(info, (None,)), [encode_synopsis(synopsis, LOSSLESS, 0)])
    sample = builder._add_files().sample
    assert len(sample.levels) <= 8192 and np.sum(np.abs(sample.columns["delay"].to_numpy()) < 100) > 200
