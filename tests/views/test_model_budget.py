import msgspec
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.cluster.admin import update_settings
from draftmark.controller.model_budget import FILE_SHARE, compute_table_limits
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView, ViewManifest, decode_manifest
from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario, wait_until

SCHEMA = TableSchema("events", tuple(Column(name, ColumnType.DOUBLE) for name in "abcdefgh"))


@pytest.mark.parametrize(
    ("row_counts", "expected_ids"),
    [([10**8], ""), ([10**12], "0"), ([10**8, 10**12, 1000, 10**10], "13"), ([10**8] * 9, "012345678")],
)
def test_largest_tables_share_what_the_others_leave_of_the_budget(row_counts, expected_ids):
    ranges = {str(index): RowRange(Cut(0), Cut(1), row_count) for index, row_count in enumerate(row_counts)}
    tables = {key: TableView((ModelRecord(rows, ModelKind.WINDOW, None),)) for key, rows in ranges.items()}
    limits = compute_table_limits(16 * 10**9, dict.fromkeys(tables, SCHEMA), ViewManifest(tables))
    assert "".join(sorted(limits)) == expected_ids and len(set(limits.values())) <= 1
    total_bytes = sum(limits.get(key, 0.0385 * 64 * rows.row_count) for key, rows in ranges.items())
    assert not limits or total_bytes == pytest.approx(FILE_SHARE * 16 * 10**9)


@pytest.mark.parametrize(("format_version", "fields"), [(1, []), (2, [4096, 5, b"sketch", [100, "node-0"]])])
def test_manifests_of_earlier_formats_keep_their_rows_and_lose_their_files(format_version, fields):
    rows = [[0, {}], [5, {2: 3}], 100]
    model, job = [rows, 1, ["0" * 32, 64, ["node-0"]], *fields], ["id", "node-0", 4, rows, 1, True]
    table = {"models": [model], "upcoming_models": [model], "jobs": [job], "retained_tick": 2}
    content = msgspec.msgpack.encode({"tables": {"t": table | {"successor": table}}})
    expected = ModelRecord(RowRange(Cut(0), Cut(5, {2: 3}), 100), ModelKind.WINDOW, None)
    assert decode_manifest(bytes([format_version]) + content).tables == {"t": TableView((expected,), retained_tick=2)}


def test_lowering_the_setting_shrinks_a_published_window(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 400_000)
        await cluster.views.optimize_table(schema, TIMEOUT_S)

        async def measure_file():
            (model,) = (await cluster.read_manifest()).tables[schema.table_id].models
            return model.size_bytes

        max_bytes = await measure_file() // 2
        await update_settings(cluster.context, {"model_budget_bytes": int(max_bytes / FILE_SHARE)})

        async def is_within_budget():
            return await measure_file() <= 1.25 * max_bytes

        await wait_until(is_within_budget)
        assert count_modelled_rows(await cluster.acquire_view(), schema) == 400_000

    run_scenario(tmp_path, scenario)
