"""Splits requests, fan-outs and host time into stages, from the spans of traced.py and the clients' records."""

import numpy as np
import pyarrow as pa

from benchmarks.scale.history import History
from draftmark.bench.report import Rows

# A request's stages add up to `total_s`. A span lacks the stages that it did not reach.
_QUERY_STAGES = """
    WITH local AS (FROM timed WHERE name = 'query'),
    remote AS (FROM timed WHERE name = 'offloaded_query'),
    joined AS (
        SELECT latency_s, send_delay_s, local.duration_s, local.response_s, local.statement_s,
            local.execution_s + coalesce(remote.execution_s, 0) AS execution_s,
            {merged_columns}
        FROM queries JOIN local
            ON local.key = queries.key AND local.start_s BETWEEN sent_s - 0.1 AND sent_s + latency_s + 0.1
        LEFT JOIN remote ON remote.key = local.key AND remote.host = local.host
            AND remote.start_s BETWEEN local.start_s - 0.001 AND local.start_s + local.duration_s
        WHERE sent_s BETWEEN $start_s AND $end_s AND NOT is_warmup AND status = 'complete'
            AND local.duration_s <= latency_s + 0.001)
    SELECT latency_s AS total_s, send_delay_s AS client_delay,
        latency_s - send_delay_s - duration_s AS network_and_socket_queue, statement_s - execution_s AS offloading,
        parse_s + plan_s AS parse_and_plan, view_s AS watermark_read, slice_s + estimation_s - estimator_s AS cpu_queue,
        estimator_cpu_s AS estimation_cpu, estimator_s - estimator_cpu_s AS estimation_blocked,
        refinement_s AS refinement, select_s - estimation_s - refinement_s AS result, response_s AS response,
        duration_s - response_s - statement_s + execution_s - parse_s - plan_s - view_s - slice_s - select_s AS other
    FROM joined"""
_EXECUTION_STAGES = (
    "parse",
    "plan",
    "view",
    "slice",
    "select",
    "estimation",
    "estimator",
    "estimator_cpu",
    "refinement",
)
_INSERT_STAGES = """
    SELECT duration_s AS total_s, body_s AS body, decode_s + hash_s AS decode_and_hash, open_batch_s AS open_batch,
        append_s AS append, duration_s - body_s - decode_s - hash_s - open_batch_s - append_s AS other
    FROM timed WHERE name = 'insert' AND error IS NULL AND start_s BETWEEN $start_s AND $end_s"""
# Each stage ends when the controller has passed it for the first tick that covers the batch.
_VISIBILITY_STAGES = """
    WITH ends AS (SELECT name, key, start_s + duration_s AS end_s FROM spans WHERE error IS NULL),
    issued AS (FROM ends WHERE name = 'issue_tick'), closed AS (FROM ends WHERE name = 'close_tick'),
    built AS (FROM ends WHERE name = 'collect_deltas'), published AS (FROM ends WHERE name = 'publish'),
    served AS (SELECT epoch_us(watermark::TIMESTAMP) AS key, min(answered_s) AS end_s FROM probes
        WHERE status IN ('complete', 'stale') GROUP BY ALL),
    acknowledged AS (SELECT epoch_us(watermark::TIMESTAMP) AS key, acknowledged_s FROM batches
        WHERE acknowledged_s BETWEEN $start_s AND $end_s),
    delays AS (
        SELECT greatest(issued.end_s - acknowledged_s, 0) AS issued_s,
            greatest(closed.end_s - acknowledged_s, 0) AS closed_s,
            greatest(built.end_s - acknowledged_s, 0) AS built_s,
            greatest(published.end_s - acknowledged_s, 0) AS published_s,
            greatest(served.end_s - acknowledged_s, 0) AS served_s
        FROM acknowledged ASOF JOIN issued ON acknowledged.key <= issued.key
        ASOF JOIN closed ON acknowledged.key <= closed.key ASOF JOIN built ON acknowledged.key <= built.key
        ASOF JOIN published ON acknowledged.key <= published.key ASOF JOIN served ON acknowledged.key <= served.key)
    SELECT served_s AS total_s, issued_s AS next_tick, closed_s - issued_s AS close_tick, built_s - closed_s AS delta,
        published_s - built_s AS publish, served_s - published_s AS probe
    FROM delays"""
# A task is a successful call of a fan-out, with the handler that answered it. Its stages add up to `end_s`.
_TASKS = """
    CREATE TABLE tasks AS
    SELECT concat_ws(' ', fan_out.name, fan_out.label, job.label) AS fan_out,
        (fan_out.host, fan_out.pid, fan_out.id) AS instance,
        fan_out.start_s, fan_out.duration_s, call.peer, handle.host, handle.row_count,
        call.start_s + call.duration_s - fan_out.start_s AS end_s,
        call.start_s - fan_out.start_s AS not_yet_sent, call.duration_s - handle.duration_s AS network_and_event_loops,
        handle.loop_cpu_s + handle.thread_cpu_s AS cpu, handle.thread_run_queue_s AS run_queue,
        handle.thread_elapsed_s - handle.thread_cpu_s - handle.thread_run_queue_s AS gil_or_disk,
        handle.replicate_s AS replication, handle.transfer_s AS transfer,
        handle.duration_s - handle.loop_cpu_s - handle.thread_elapsed_s - handle.replicate_s - handle.transfer_s
            AS slot_or_lock
    FROM timed fan_out
    LEFT JOIN (FROM spans WHERE name = 'build_model' AND label != 'BuildDelta') job
        ON (job.host, job.pid, job.id) = (fan_out.host, fan_out.pid, fan_out.parent_id)
    JOIN timed call ON (call.host, call.pid, call.parent_id) = (fan_out.host, fan_out.pid, fan_out.id)
    JOIN timed handle ON (handle.label, handle.key) = (call.label, call.key)
    WHERE fan_out.name IN ('close_tick', 'deltas', 'reports', 'assembly', 'scan') AND call.name = 'call'
        AND handle.name = 'handle' AND coalesce(fan_out.error, call.error, handle.error) IS NULL
        AND handle.duration_s <= call.duration_s + 0.001
    QUALIFY row_number() OVER (PARTITION BY call.host, call.pid, call.id ORDER BY handle.duration_s DESC) = 1"""
# The last task of each machine.
_MACHINES = """
    WITH machines AS (
        SELECT *, percent_rank() OVER (PARTITION BY instance ORDER BY end_s) AS rank
        FROM (FROM tasks WHERE start_s BETWEEN $start_s AND $end_s
            QUALIFY row_number() OVER (PARTITION BY instance, peer ORDER BY end_s DESC) = 1))"""
_FAN_OUTS = f"""{_MACHINES},
    instances AS (
        SELECT fan_out, count(*) AS machine_count, median(end_s) AS half_s, quantile_cont(end_s, 0.9) AS p90_s,
            max(end_s) AS last_s, max(duration_s) AS duration_s
        FROM machines GROUP BY fan_out, instance)
    SELECT fan_out, count(*) AS count, median(COLUMNS(* EXCLUDE fan_out)), max(duration_s) AS max_duration_s
    FROM instances GROUP BY fan_out ORDER BY fan_out"""
_FAN_OUT_STAGES = f"""{_MACHINES}
    SELECT fan_out, IF(rank = 1, 'last', 'first 90%') AS machines, 1000 * avg(end_s) AS total_ms,
        1000 * avg(COLUMNS('^(not_yet|network|cpu|run_queue|gil|replication|transfer|slot)')),
        avg(row_count) AS row_count, 1e9 * sum(cpu) / sum(row_count) AS cpu_ns_per_row,
        count(DISTINCT peer) AS distinct_peers, mode(peer) AS most_frequent_peer
    FROM machines WHERE rank <= 0.9 OR rank = 1 GROUP BY ALL ORDER BY ALL"""
_OPERATIONS = """
    SELECT name, label, count(*) AS count, count(error) AS errors, 1000 * median(duration_s) AS p50_ms,
        1000 * quantile_disc(duration_s, 0.99) AS p99_ms, 1000 * max(duration_s) AS max_ms,
        1000 * avg(loop_cpu_s + thread_cpu_s) AS mean_cpu_ms, avg(row_count) AS mean_row_count
    FROM timed WHERE name != 'threads' AND start_s BETWEEN $start_s AND $end_s GROUP BY ALL ORDER BY ALL"""
_SHARES = """
    WITH shares AS (
        SELECT role, host, (max(COLUMNS('(.*)_cpu_s')) - min(COLUMNS('(.*)_cpu_s'))) * 100
            / (max(time_s) - min(time_s)) / max(core_count) AS "\\1"
        FROM hosts WHERE time_s BETWEEN $start_s AND $end_s GROUP BY role, host HAVING count(*) > 1)"""
_HOST_TIME = f"""{_SHARES}
    SELECT role, count(*) AS hosts, avg(server) AS server, avg(busy - server) AS other_processes, avg(iowait) AS iowait,
        avg(steal) AS steal, avg(idle) AS idle, quantile_cont(busy, 0.9) AS p90_busy, max(busy) AS max_busy
    FROM shares GROUP BY role ORDER BY role"""
_QUERY_HOSTS = f"""{_SHARES}
    SELECT host, count(*) AS count, 1000 * median(duration_s) AS p50_ms,
        1000 * quantile_disc(duration_s, 0.99) AS p99_ms, any_value(busy) AS busy_percent,
        any_value(steal) AS steal_percent
    FROM spans JOIN shares USING (host) WHERE name = 'query' AND start_s BETWEEN $start_s AND $end_s
    GROUP BY host ORDER BY p99_ms"""
_THREADS = """
    WITH rates AS (
        SELECT host, label, (max(COLUMNS('thread_(cpu|run_queue)_s')) - min(COLUMNS('thread_(cpu|run_queue)_s')))
            / (max(start_s) - min(start_s)) AS "\\1"
        FROM spans WHERE name = 'threads' AND start_s BETWEEN $start_s AND $end_s
        GROUP BY host, pid, label HAVING count(*) > 1)
    SELECT role, label AS pool, sum(cpu) AS cores, sum(run_queue) AS run_queue_cores, max(cpu) AS max_process_cores
    FROM rates JOIN (SELECT DISTINCT host, role FROM hosts) USING (host)
    GROUP BY ALL HAVING cores >= 0.01 ORDER BY role, cores DESC"""


def prepare_spans(history: History) -> None:
    """Create the tables `timed`, in which a missing duration is 0, and `tasks`."""
    names = history.read_table("FROM spans LIMIT 0").column_names
    stages = [*_EXECUTION_STAGES, "execution", "statement", "response", "body", "decode", "hash", "open_batch"]
    stages += ["append", "replicate", "transfer", "loop_cpu", "thread_cpu", "thread_run_queue", "thread_elapsed"]
    history.database.execute("ALTER TABLE spans ADD COLUMN IF NOT EXISTS error VARCHAR")
    for name in {f"{stage}_s" for stage in stages}.difference(names):
        history.database.execute(f"ALTER TABLE spans ADD COLUMN {name} DOUBLE")
    columns = "COLUMNS(lambda name: NOT ends_with(name, '_s')), coalesce(COLUMNS('_s$'), 0)"
    history.database.execute(f"CREATE VIEW timed AS SELECT {columns} FROM spans")
    history.database.execute(_TASKS)


def summarize_stages(requests: pa.Table) -> Rows:
    """Return the mean milliseconds of each stage, of the requests around the median and of the slowest 1%."""
    order = np.argsort(requests["total_s"].to_numpy())
    bands = {"45 to 55%": (0.45, 0.55), "slowest 1%": (0.99, 1), "all": (0, 1)} if len(order) else {}
    rows: Rows = []
    for band, (low, high) in bands.items():
        selected = requests.take(order[int(low * len(order)) : int(np.ceil(high * len(order)))])
        means_ms = {
            name.removesuffix("_s"): 1000 * np.mean(selected[name].to_numpy()) for name in selected.column_names
        }
        rows.append({"requests": band, "count": len(selected)} | means_ms)
    return rows


def break_down_phase(history: History, bounds: dict[str, float]) -> dict[str, Rows]:
    """Call `prepare_spans` first."""
    merged = ", ".join(f"local.{each}_s + coalesce(remote.{each}_s, 0) AS {each}_s" for each in _EXECUTION_STAGES)
    requests = {
        "query stages, ms": ({"queries"}, _QUERY_STAGES.format(merged_columns=merged)),
        "insert stages in the gateway, ms": ({"batches"}, _INSERT_STAGES),
        "visibility stages, ms": ({"batches", "probes"}, _VISIBILITY_STAGES),
    }
    tables = {
        "fan-outs, medians": ({"spans"}, _FAN_OUTS),
        "fan-out stages, ms": ({"spans"}, _FAN_OUT_STAGES),
        "spans": ({"spans"}, _OPERATIONS),
        "host time, %": ({"hosts"}, _HOST_TIME),
        "query handlers by host": ({"hosts"}, _QUERY_HOSTS),
        "threads": ({"hosts"}, _THREADS),
    }
    return {
        section: summarize(history.read_table(sql, **bounds))
        for statements, summarize in ((requests, summarize_stages), (tables, pa.Table.to_pylist))
        for section, (kinds, sql) in statements.items()
        if kinds <= history.kinds
    }
