"""Seeded histories of a table with a primary key match the reference."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from draftmark.controller import deltas, folding, retention
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.api import QueryRequest
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.node import losing_rows, replacements
from draftmark.node.replica_host import ReplicaHost
from draftmark.storage.commands import AppendReplacedRows, decode_entry
from tests.backup.harness import Operator
from tests.keys.feed import list_misses, list_rows, run_feed
from tests.views.harness import wait_until
from tests.views.test_recovered_shards import lose_changes, wait_for_complete_view


@pytest.mark.parametrize(
    ("key", "options"),
    [("t, id", "time_column = 't', version_column = 'version'"), ("id, t", "time_column = 't'"), ("id", "")],
)
def test_each_watermark_has_one_version_of_each_key(tmp_path, key, options):
    async def scenario(feed):
        await feed.create_table(key, options)
        snapshots = []
        for step in range(6):
            for _ in range(2):
                await feed.insert_batch(300, 200)
            await feed.check_totals()
            snapshots.append((feed.watermark, dict(feed.rows)))
            if step % 2:
                await feed.cluster.restart_nodes()  # Writes segments.
        await feed.run_sql("OPTIMIZE TABLE events")
        await feed.check_totals()
        assert await feed.count_replaced_rows() == 0
        for watermark, rows in snapshots:
            await feed.check_rows(rows, as_of=watermark)

    run_feed(tmp_path, scenario)


@pytest.mark.parametrize("seed", [1, 2])
def test_history_under_faults(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 1.0)
    monkeypatch.setattr(folding, "MIN_FOLD_INTERVAL_US", 2_000_000)
    monkeypatch.setattr(replacements, "_MAX_ENTRY_BYTES", 4096)

    async def scenario(feed):
        cluster, random = feed.cluster, feed.random
        await feed.create_table()
        await feed.insert_batch(2000, 0)

        async def restart_node():
            await cluster.stop_nodes(node_id := random.choice(cluster.node_ids))
            await feed.insert_batch(100, 500)
            cluster.start_node(str(node_id))

        async def add_node():
            cluster.node_ids.append(f"node-{len(cluster.node_ids)}")
            cluster.start_node(cluster.node_ids[-1])

        async def delete_and_insert():
            await wait_for_complete_view(cluster)
            await feed.delete_rows(f"weight < {random.integers(100, 300)} OR lane = '{random.integers(1, 5)}'")
            await feed.insert_batch(0, 1000)

        actions = [restart_node, restart_node, add_node, delete_and_insert, delete_and_insert]
        actions += [lambda: cluster.restart_nodes(deletes_models=True), lambda: feed.run_sql("OPTIMIZE TABLE events")]
        for index in random.permutation(len(actions)):
            await feed.insert_batch(500, 1500)
            await actions[index]()
            await wait_for_complete_view(cluster)
            await feed.check_totals()
            await feed.check_rows()

    run_feed(tmp_path, scenario, seed, node_count=3)


@pytest.mark.parametrize(("seed", "key", "options"), [(3, "t, id", "time_column = 't', "), (4, "id", "")])
def test_hot_keys_and_backups_under_faults(tmp_path, monkeypatch, seed, key, options):
    """No tick waits for its lookups, which use the table's key index wherever it applies."""
    monkeypatch.setattr(deltas, "_LOOKUP_TIMEOUT_S", 0.0)
    monkeypatch.setattr(losing_rows, "_MIN_COSTLY_ROW_COUNT", 1)
    monkeypatch.setattr(losing_rows, "_INDEX_COST_RATIO", 0)

    async def scenario(feed):
        cluster, operator, feed.hot_key_share = feed.cluster, Operator(feed.cluster, feed.run_sql), 0.5
        await feed.create_table(key, options + "version_column = 'version'")
        await feed.run_sql("CREATE TABLE other (n INT)")
        await feed.insert_batch(2000, 0)

        async def write_backup():
            await operator.write_backup()
            saved_rows = dict(feed.rows)
            await feed.insert_batch(100, 500)
            await cluster.restart_nodes()
            await feed.check_totals()
            for name in ("events", "other"):
                await feed.run_sql(f"DROP TABLE {name}")
            await operator.restore_backup()
            feed.rows = saved_rows

        async def restart_node():
            await cluster.stop_nodes(node_id := feed.random.choice(cluster.node_ids))
            await feed.insert_batch(100, 500)
            cluster.start_node(str(node_id))

        actions = [write_backup, restart_node, lambda: feed.delete_rows("id < 2 OR weight < 100")]
        for index in feed.random.permutation(len(actions)):
            for _ in range(3):
                await feed.insert_batch(100, 500)
            await actions[index]()
            await feed.insert_batch(0, 500)
            await wait_for_complete_view(cluster)
            await feed.check_totals()
            await feed.check_rows()

    run_feed(tmp_path, scenario, seed, node_count=3)


def test_failover_between_the_entries_of_one_tick(tmp_path, monkeypatch):
    monkeypatch.setattr(replacements, "_MAX_ENTRY_BYTES", 4096)
    interruptions, propose = [], ReplicaHost.propose

    async def repeat_and_interrupt(host, shard_id, entry, **options):
        results = await propose(host, shard_id, entry, **options)
        if not isinstance(command := decode_entry(entry)[0], AppendReplacedRows):
            return results
        await propose(host, shard_id, entry)
        if not command.is_last and len(interruptions) < 3:
            interruptions.append(shard_id)
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the primary has failed")
        return results

    async def scenario(feed):
        await feed.create_table()
        await feed.insert_batch(1000, 0)
        monkeypatch.setattr(ReplicaHost, "propose", repeat_and_interrupt)
        await feed.insert_batch(0, 1000)
        await feed.check_totals()
        await feed.check_rows()
        assert len(interruptions) == 3

    run_feed(tmp_path, scenario)


def test_keys_that_return_during_a_deletion(tmp_path, monkeypatch):
    """Until the deletion takes effect, its rows are visible, so new versions must replace them."""
    may_fold, is_delivered, prepare_fold = asyncio.Event(), asyncio.Event(), folding.FoldPlanner.prepare_fold

    async def prepare_and_wait(*arguments):
        if deletions := await prepare_fold(*arguments):
            is_delivered.set()
            await may_fold.wait()
        return deletions

    monkeypatch.setattr(folding.FoldPlanner, "prepare_fold", prepare_and_wait)

    async def scenario(feed):
        await feed.create_table()
        await feed.insert_batch(1000, 300)
        earlier_rows = dict(feed.rows)
        deletion = asyncio.create_task(feed.run_sql("DELETE FROM events WHERE weight < 500"))
        await is_delivered.wait()
        feed.rows = {key: row for key, row in feed.rows.items() if row["weight"] >= 500}
        await feed.insert_batch(0, 700)
        remaining_rows, feed.rows = feed.rows, earlier_rows | feed.rows
        await feed.check_totals()
        await feed.check_rows()
        may_fold.set()
        feed.rows, feed.watermark = remaining_rows, (await deletion).watermark
        await feed.check_totals()
        await feed.check_rows()
        await feed.run_sql("TRUNCATE events")
        feed.rows = {}
        await feed.insert_batch(0, 700)
        await feed.check_totals()
        await feed.check_rows()

    run_feed(tmp_path, scenario)


@pytest.mark.parametrize("node_count", [1, 3])
def test_retention_drops_copies_with_their_originals(tmp_path, monkeypatch, node_count):
    """Of three nodes, one is down during each of the first two expiries."""
    monkeypatch.setattr(retention, "GRACE_PERIOD_S", 1.0)

    async def scenario(feed):
        await feed.create_table(options="time_column = 't', retention = '8 seconds'")
        batches, retained_marks, stopped_id = [], set(), None
        while len(retained_marks) < 4:
            node_id = f"node-{len(retained_marks)}" if node_count > 1 and len(retained_marks) in (1, 2) else None
            if node_id != stopped_id:
                if stopped_id:
                    feed.cluster.start_node(stopped_id)
                if stopped_id := node_id:
                    await feed.cluster.stop_nodes(node_id)
            await feed.insert_rows(rows := feed.generate_rows(100, 300))
            batches.append((feed.watermark, rows))
            for mode in ("exact", "model"):
                result = await feed.run_sql(
                    "SELECT COUNT(*), SUM(weight) FROM events", mode, min_watermark=feed.watermark
                )
                retained = [rows for watermark, rows in batches if watermark > (result.retained_since or "")]
                weights = {row["id"]: row["weight"] for rows in retained for row in rows.to_pylist()}
                assert (
                    list(result.table.to_pylist()[0].values())[:6] == [len(weights)] * 3 + [sum(weights.values())] * 3
                )
                retained_marks.add(result.retained_since)

    run_feed(tmp_path, scenario, node_count=node_count)


def test_rows_of_an_unavailable_shard_are_refused(tmp_path, monkeypatch):
    async def scenario(feed):
        await feed.create_table()
        await feed.insert_batch(1000, 0)
        schema = await feed.gateway.get_table("events", feed.user)
        rows = convert_table(schema.to_public(), feed.generate_rows(0, 1000), Notation())
        with monkeypatch.context() as patch:
            patch.setattr(feed.gateway._writer._shards, "get_shard_sets", lambda: ((0, 1, 2), (1,)))
            patch.setattr(feed.gateway._writer._dispatcher, "list_unwritable_shards", lambda: [1])
            with pytest.raises(DraftmarkError, match="shard-1, which holds some") as refusal:
                await feed.gateway.insert_rows(schema, rows, None, feed.user)
        assert refusal.value.retryable
        await feed.insert_batch(0, 1000)
        await feed.check_rows()

    run_feed(tmp_path, scenario, node_count=3)


def test_recovered_shards_lose_a_correction_and_keep_a_deletion(tmp_path):
    async def scenario(feed):
        await feed.create_table()
        await feed.insert_batch(1000, 500)
        async with lose_changes(feed.cluster, [0, 1, 2]):
            await feed.delete_rows("weight < 300")
            surviving_rows = dict(feed.rows)
            await feed.insert_batch(100, 500)
            await feed.check_totals()

        async def is_recounted():
            return len((await feed.cluster.read_manifest()).shard_generations) == 3

        await wait_until(is_recounted)
        feed.rows = surviving_rows
        await feed.insert_batch(100, 500)
        await feed.check_totals()
        await feed.check_rows()

    run_feed(tmp_path, scenario, node_count=3)


def test_backups_have_the_latest_versions(tmp_path):
    async def scenario(feed):
        operator = Operator(feed.cluster, feed.run_sql)
        await feed.create_table()
        for _ in range(2):
            await feed.insert_batch(1000, 0)
            await feed.insert_batch(0, 500)
            index = await operator.write_backup()
        assert sum(index.tables[0].files.values()) == len(feed.rows)
        await feed.run_sql("DROP TABLE events")
        await operator.restore_backup()
        await feed.check_rows()
        await feed.insert_batch(100, 1000)
        await feed.check_totals()
        await feed.check_rows()

    run_feed(tmp_path, scenario)


def test_table_changes(tmp_path):
    async def scenario(feed):
        await feed.create_table()
        await feed.insert_batch(1000, 0)
        await feed.insert_batch(0, 300)
        await feed.run_sql("ALTER TABLE events ADD note TEXT")
        await feed.run_sql("ALTER TABLE events ADD doubled BIGINT GENERATED ALWAYS AS (2 * weight) STORED")
        await feed.run_sql("ALTER TABLE events SET (group_columns = 'weight, lane')")
        await feed.insert_batch(100, 300)
        await feed.check_totals()
        assert not list_misses(await feed.compare_answer("SELECT SUM(2 * weight) FROM events", "model", 0))
        await feed.run_sql("ALTER TABLE events RENAME id TO event_id")
        await feed.run_sql("ALTER TABLE events DROP note")
        await feed.run_sql("INSERT INTO events (t, event_id, version) SELECT t, event_id, 9 FROM events")
        for mode in ("exact", "model"):
            result = await feed.run_sql("SELECT COUNT(*), COUNT(doubled) FROM events", mode)
            assert list_rows(result)[0][:2] == ((1100,) * 3, (0,) * 3)

    run_feed(tmp_path, scenario)


async def read_pairs(feed):
    return [tuple(row.values()) for row in (await feed.run_sql("SELECT k, v FROM pairs ORDER BY k")).table.to_pylist()]


def test_expired_key_accepts_a_lower_version(tmp_path):
    async def scenario(feed):
        async def has_expired():
            return not await read_pairs(feed)

        options = "version_column = 'v', retention = '1 second'"
        await feed.run_sql(f"CREATE TABLE pairs (k INT PRIMARY KEY, v INT) WITH ({options})")
        await feed.run_sql("INSERT INTO pairs VALUES (1, 5)")
        await wait_until(has_expired)
        await feed.run_sql("ALTER TABLE pairs RESET (retention)")
        await feed.run_sql("INSERT INTO pairs VALUES (1, 1)")
        assert await read_pairs(feed) == [(1, 1)]

    run_feed(tmp_path, scenario)


def test_key_of_a_postponed_deletion_accepts_a_lower_version(tmp_path, monkeypatch):
    async def scenario(feed):
        async def is_applied():
            return len(await read_pairs(feed)) < 2

        await feed.run_sql("CREATE TABLE pairs (k INT PRIMARY KEY, v INT) WITH (version_column = 'v')")
        await feed.run_sql("INSERT INTO pairs VALUES (1, 5), (2, 5)")
        with monkeypatch.context() as patch:
            patch.setattr(folding.FoldPlanner, "prepare_fold", AsyncMock(return_value=None))
            timeout = DraftmarkError(ErrorCode.TIMEOUT, "the deletion continues")
            patch.setattr(feed.gateway._view_cache, "wait_for_deletions", AsyncMock(side_effect=timeout))
            with pytest.raises(DraftmarkError, match="continues"):
                await feed.gateway.execute_statement(QueryRequest("DELETE FROM pairs"), feed.user)
            await feed.run_sql("INSERT INTO pairs VALUES (1, 1)")
            assert await read_pairs(feed) == [(1, 1), (2, 5)]
        await wait_until(is_applied)
        assert await read_pairs(feed) == [(1, 1)]

    run_feed(tmp_path, scenario)


def test_insert_resumes_no_attempt_whose_row_was_replaced(tmp_path, monkeypatch):
    async def scenario(feed):
        await feed.run_sql("CREATE TABLE pairs (k INT PRIMARY KEY, v INT)")
        with monkeypatch.context() as patch, pytest.raises(asyncio.CancelledError):
            patch.setattr(feed.gateway, "_wait_for_rows", AsyncMock(side_effect=asyncio.CancelledError))
            await feed.run_sql("INSERT INTO pairs VALUES (1, 1)")
        await feed.run_sql("INSERT INTO pairs VALUES (1, 2)", attempt=("second", 0))
        await feed.run_sql("INSERT INTO pairs VALUES (1, 1)")
        await feed.run_sql("INSERT INTO pairs VALUES (1, 2)", attempt=("second", 1))
        assert await read_pairs(feed) == [(1, 1)]

    run_feed(tmp_path, scenario)


def test_replaced_rows_do_not_make_a_lookup_table_the_main_one(tmp_path, monkeypatch):
    monkeypatch.setattr(folding, "MAX_REPLACED_SHARE", 1.0)

    async def scenario(feed):
        await feed.run_sql("CREATE TABLE pairs (k BIGINT PRIMARY KEY, v INT)")
        await feed.run_sql("CREATE TABLE facts AS SELECT n % 10 AS k FROM generate_series(1, 15) n")
        for version in (1, 2):
            await feed.run_sql(f"INSERT INTO pairs SELECT n, {version} FROM generate_series(0, 9) n")
        plan = await feed.run_sql("EXPLAIN SELECT SUM(v) FROM facts JOIN pairs USING (k)")
        assert "Scan the rows of facts on every shard" in plan.table[0].to_pylist()

    run_feed(tmp_path, scenario)
