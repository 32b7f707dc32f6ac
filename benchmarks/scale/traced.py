"""`python -m benchmarks.scale.traced DIRECTORY node ...` runs that `draftmark` command, and writes spans to DIRECTORY.

The probes name internal functions. When one is renamed or replaced, update its entry; breakdown.py reads the names.
"""

import sys
import zlib
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from benchmarks.scale import tracing
from benchmarks.scale.tracing import Probe, Span
from draftmark.cli.main import main
from draftmark.cluster import runtime
from draftmark.rpc import Method, RpcClient, RpcServer

# By method name, without its version. The caller's span is named `call`, and the callee's `handle`.
_METHOD_SAMPLE_RATES = {
    "store.close_tick": 1.0,
    "store.write": 0.1,
    "build_delta": 1.0,
    "build_report": 1.0,
    "assemble_file": 1.0,
    "scan_shard": 1.0,
}


def _describe_query(_: Any, request: Any, *__: Any) -> Span:
    return {"key": zlib.crc32(request.sql.encode())}


def _describe_scan(_: Any, scope: Any, aggregation: Any, job: Any, *__: Any) -> Span:
    return {"label": "audit" if job.shard_interval_s else "exact" if job.is_background else "refinement"}


def _describe_model(_: Any, request: Any) -> Span:
    return {"label": type(request.job).__name__, "row_count": request.row_count}


_GATEWAY_PROBES = {
    "protocols.http.handlers:Handlers.execute_query": Probe("query", 1),
    "gateway.offloading:QueryOffloader._accept_query": Probe("offloaded_query", 1),
    "gateway.offloading:QueryOffloader._offload_query": Probe("offload"),
    "gateway.service:GatewayService.execute_statement": Probe("statement", 0, _describe_query),
    "gateway.service:GatewayService._execute_locally": Probe("execution", 0, _describe_query),
    "gateway.service:parse_statement": Probe("parse"),
    "gateway.service:_plan_select": Probe("plan"),
    "gateway.queries:QueryRunner._acquire_view": Probe("view"),
    "gateway.admission:LoopSlicer.wait_for_slice": Probe("slice"),
    "gateway.queries:run_select": Probe("select"),
    "gateway.model_executor:ModelExecutor.estimate_groups": Probe("estimation"),
    "gateway.model_executor:estimate_aggregation": Probe("estimator"),
    "gateway.refinement:Refiner.refine_groups": Probe("refinement"),
    "protocols.http.result_sender:ResultSender.send_result": Probe("response"),
    "gateway.scanner:ShardScanner.aggregate_rows": Probe("scan", 1, _describe_scan),
    "protocols.http.handlers:Handlers.insert_rows": Probe("insert", 1),
    "protocols.http.handlers:_read_body": Probe("body"),
    "ingest.decoding:BodyDecoder.decode_body": Probe("decode", describe_result=lambda rows: {"row_count": len(rows)}),
    "ingest.writer:_prepare_batch": Probe("hash"),
    "ingest.dispatcher:Dispatcher.submit_command": Probe("open_batch"),
    "ingest.writer:BatchWriter._append_chunks": Probe("append"),
}
_NODE_PROBES = {
    "controller.publisher:Publisher._issue_tick": Probe("issue_tick", 1, describe_result=lambda each: {"key": each[0]}),
    "controller.deltas:DeltaCollector.close_tick": Probe("close_tick", 1, lambda _, start, tick, *__: {"key": tick}),
    "controller.deltas:DeltaCollector.collect_deltas": Probe(
        "collect_deltas", 1, lambda _, manifest, start, tick, *__: {"key": tick}
    ),
    "controller.publisher:Publisher._publish_view": Probe("publish", 1, lambda _, tick, manifest: {"key": tick}),
    "controller.publisher:Publisher._copy_view": Probe("copy_view"),
    "controller.publisher:Publisher._write_key": Probe("write_key"),
    "storage.model_transfer:FileDistributor.store_file": Probe(
        "store_file", 0, lambda _, content, *__: {"size_bytes": len(content)}
    ),
    "node.model_builder:ModelBuilder.build_model": Probe("build_model", 1, _describe_model),
    "node.delta_fetcher:DeltaFetcher.fetch_deltas": Probe("deltas", 1),
    "node.report_collector:ReportCollector.collect_reports": Probe(
        "reports", 1, lambda _, task, *__: {"label": type(task).__name__}
    ),
    "node.model_builder:assemble_on_holders": Probe("assembly", 1),
    "node.row_pipe:RowPipe.iterate_chunks": Probe("rows"),
    "node.shard_trainer:write_task_result": Probe("transfer"),
    "node.replica_host:ReplicaHost.propose": Probe("replicate"),
    "storage.wal:WriteAheadLog._write_batch": Probe("fsync", 0.05),
}


def _create_rpc_probe(name: str, method: Method[Any, Any]) -> Probe | None:
    def describe_response(response: Any) -> Span:
        row_count = getattr(response, "row_count", None)
        return {} if row_count is None else {"row_count": row_count}

    sample_rate = _METHOD_SAMPLE_RATES.get(_strip_version(method.name))
    return Probe(name, sample_rate, describe_result=describe_response) if sample_rate else None


def _strip_version(method_name: str) -> str:
    return method_name.rstrip("0123456789").removesuffix("_v")


def _describe_request(method: Method[Any, Any], request: Any) -> Span:
    """The key joins a call to its handler."""
    identity = [getattr(request, name, None) for name in ("task_id", "scan_id", "shard_id", "tick")]
    return {"label": _strip_version(method.name), "key": zlib.crc32(repr(identity).encode())}


def _trace_rpc() -> None:
    call, register = RpcClient.call, RpcServer.register

    def call_method(
        client: RpcClient, address: str, method: Any, request: Any, *arguments: Any, **keywords: Any
    ) -> Any:
        coroutine = call(client, address, method, request, *arguments, **keywords)
        if (probe := _create_rpc_probe("call", method)) is None:
            return coroutine
        return tracing.trace_coroutine(probe, _describe_request(method, request) | {"peer": address}, coroutine)

    def register_handler(server: RpcServer, method: Any, handler: Callable[[Any], Any]) -> None:
        probe = _create_rpc_probe("handle", method)

        def handle_request(request: Any) -> Awaitable[Any]:
            assert probe is not None
            return tracing.trace_coroutine(probe, _describe_request(method, request), handler(request))

        register(server, method, handle_request if probe else handler)

    RpcClient.call, RpcServer.register = call_method, register_handler  # type: ignore[method-assign, assignment]


def install_tracing(directory: Path, is_node: bool) -> None:
    run_server = runtime.run_server

    def run_traced_server(*arguments: Any) -> None:
        tracing.start_writer(directory)  # After the fork.
        run_server(*arguments)

    probes = _NODE_PROBES if is_node else _GATEWAY_PROBES
    tracing.install_probes({f"draftmark.{target}": probe for target, probe in probes.items()})
    tracing.trace_thread_pools()
    _trace_rpc()
    runtime.run_server = run_traced_server  # type: ignore[assignment]


if __name__ == "__main__":
    install_tracing(Path(sys.argv[1]), sys.argv[2] == "node")
    main(sys.argv[2:], "draftmark")
