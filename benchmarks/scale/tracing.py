"""Times a server's functions and RPC methods by wrapping them, so that the product has no tracing code.

A span is one recorded call. Each probed call adds its duration to the enclosing span, as the field `NAME_s`. A span
also gets the CPU time of its coroutine, and the CPU, run queue and elapsed time of its thread pool jobs.
"""

import asyncio
import functools
import inspect
import itertools
import json
import os
import pkgutil
import random
import re
import sys
import threading
import time
import types
from collections import deque
from collections.abc import Callable, Coroutine, Generator, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Any, NamedTuple

Span = dict[str, Any]

_FLUSH_INTERVAL_S = 5.0

_current_span: ContextVar[Span | None] = ContextVar("current_span", default=None)
_span_ids = itertools.count(1)
finished_spans: deque[Span] = deque(maxlen=1_000_000)


class Probe(NamedTuple):
    """The results of the two functions become fields of the span of the call, or else of the enclosing span."""

    name: str
    sample_rate: float = 0.0  # The share of the calls that get a span of their own.
    describe_arguments: Callable[..., Span] = lambda *_, **__: {}
    describe_result: Callable[[Any], Span] = lambda _: {}


def _add_value(span: Span | None, name: str, value: float) -> None:
    if span is not None:
        span[name] = span.get(name, 0) + value


@contextmanager
def _time_call(probe: Probe, fields: Span) -> Iterator[Span]:
    parent, start_s = _current_span.get(), time.time()
    is_recorded = random.random() < probe.sample_rate
    span = {} if parent is None or probe.sample_rate else parent
    span.update(fields)
    if is_recorded:
        span.update(name=probe.name, id=next(_span_ids), parent_id=(parent or {}).get("id", 0), start_s=start_s)
    token = _current_span.set(span)
    try:
        yield span
    except BaseException as error:
        if is_recorded:
            span["error"] = str(getattr(error, "code", type(error).__name__))
        raise
    finally:
        with suppress(ValueError):  # An abandoned coroutine is closed in another context.
            _current_span.reset(token)
        _add_value(parent, f"{probe.name}_s", duration_s := time.time() - start_s)
        if is_recorded:
            finished_spans.append(span | {"duration_s": duration_s})


@types.coroutine
def _measure_steps(coroutine: Coroutine[Any, Any, Any], span: Span) -> Generator[Any, Any, Any]:
    """Await `coroutine`, and add the CPU time of its steps to `span`."""
    resume, value = coroutine.send, None
    while True:
        start_cpu_s = time.thread_time()
        try:
            awaited = resume(value)
        except StopIteration as stop:
            return stop.value
        finally:
            value = None  # An exception would form a reference cycle with this frame.
            _add_value(span, "loop_cpu_s", time.thread_time() - start_cpu_s)
        try:
            resume, value = coroutine.send, (yield awaited)
        except BaseException as error:
            resume, value = coroutine.throw, error


async def trace_coroutine(probe: Probe, fields: Span, coroutine: Coroutine[Any, Any, Any]) -> Any:
    with _time_call(probe, fields) as span:
        result = await (_measure_steps(coroutine, span) if probe.sample_rate else coroutine)
        span.update(probe.describe_result(result))
        return result


def wrap_function(probe: Probe, function: Callable[..., Any]) -> Callable[..., Any]:
    """A generator adds the lengths of its items to `row_count`. A returned future is timed until it is done."""

    async def run_coroutine(*arguments: Any, **keywords: Any) -> Any:
        fields = probe.describe_arguments(*arguments, **keywords)
        return await trace_coroutine(probe, fields, function(*arguments, **keywords))

    def run_generator(*arguments: Any, **keywords: Any) -> Iterator[Any]:
        for chunk in function(*arguments, **keywords):
            _add_value(_current_span.get(), "row_count", len(chunk))
            yield chunk

    def run_function(*arguments: Any, **keywords: Any) -> Any:
        with _time_call(probe, probe.describe_arguments(*arguments, **keywords)) as span:
            start_cpu_s = time.thread_time()
            try:
                result = function(*arguments, **keywords)
            finally:
                _add_value(span, f"{probe.name}_cpu_s", time.thread_time() - start_cpu_s)
        if isinstance(result, asyncio.Future):
            start_s = time.time()
            result.add_done_callback(lambda _: _add_value(span, f"{probe.name}_s", time.time() - start_s))
        return result

    return_type = str(getattr(function, "__annotations__", {}).get("return"))
    if inspect.iscoroutinefunction(function) or return_type.startswith(("Coroutine[", "Awaitable[")):
        return functools.wraps(function)(run_coroutine)
    return functools.wraps(function)(run_generator if inspect.isgeneratorfunction(function) else run_function)


def install_probes(probes: Mapping[str, Probe]) -> None:
    """A key is `module:attribute`. One that this version of the product lacks is reported and skipped."""
    for target, probe in probes.items():
        owner_name, attribute = re.split(r"[.:](?=\w+$)", target)
        try:
            owner = pkgutil.resolve_name(owner_name)
            setattr(owner, attribute, wrap_function(probe, getattr(owner, attribute)))
        except (AttributeError, ImportError) as error:
            print(f"probe {probe.name} is not installed: {error}", file=sys.stderr)


def _read_thread_times(directory: str) -> tuple[float, float]:
    """Return the thread's seconds on a core, and in the run queue."""
    with open(f"{directory}/schedstat", "rb", buffering=0) as file:
        cpu_ns, run_queue_ns, _ = file.read(100).split()
    return int(cpu_ns) / 1e9, int(run_queue_ns) / 1e9


def trace_thread_pools() -> None:
    submit = ThreadPoolExecutor.submit

    def run_job(span: Span, submitted_s: float, function: Callable[[], Any]) -> Any:
        start_s, start_cpu_s = time.time(), time.thread_time()
        _, start_run_queue_s = _read_thread_times("/proc/thread-self")
        token = _current_span.set(span)
        try:
            return function()
        finally:
            _current_span.reset(token)
            _add_value(span, "thread_run_queue_s", _read_thread_times("/proc/thread-self")[1] - start_run_queue_s)
            _add_value(span, "thread_cpu_s", time.thread_time() - start_cpu_s)
            _add_value(span, "thread_elapsed_s", time.time() - start_s)
            _add_value(span, "thread_start_delay_s", start_s - submitted_s)

    def submit_job(
        pool: ThreadPoolExecutor, function: Callable[..., Any], /, *arguments: Any, **keywords: Any
    ) -> Future:
        span = _current_span.get()
        if span is None or "id" not in span:
            return submit(pool, function, *arguments, **keywords)
        return submit(pool, run_job, span, time.time(), functools.partial(function, *arguments, **keywords))

    ThreadPoolExecutor.submit = submit_job  # type: ignore[method-assign, assignment]


def _sample_threads() -> Iterable[Span]:
    """Return the cumulative times of each thread pool."""
    pools: dict[str, Span] = {}
    for thread in threading.enumerate():
        with suppress(OSError):
            thread_id = os.getpid() if thread is threading.main_thread() else thread.native_id  # Outdated by a fork.
            cpu_s, run_queue_s = _read_thread_times(f"/proc/self/task/{thread_id}")
            name = re.sub(r"[-_\d]+$", "", thread.name)
            pool = pools.setdefault(name, {"name": "threads", "label": name, "start_s": round(time.time(), 1)})
            _add_value(pool, "thread_cpu_s", cpu_s)
            _add_value(pool, "thread_run_queue_s", run_queue_s)
    return pools.values()


def start_writer(directory: Path) -> None:
    """Append this process's spans to a file of JSON lines, in a thread."""

    def write_spans() -> None:
        with open(directory / f"{os.getpid()}.jsonl", "a") as file:
            while True:
                time.sleep(_FLUSH_INTERVAL_S)
                finished_spans.extend(_sample_threads())
                while finished_spans:
                    file.write(json.dumps(finished_spans.popleft()) + "\n")
                    if not len(finished_spans) % 32:
                        time.sleep(0.001)  # Releases the GIL.
                file.flush()

    directory.mkdir(parents=True, exist_ok=True)
    threading.Thread(target=write_spans, name="tracing", daemon=True).start()
