"""A client that interrupts the first attempt of a write on one gateway, and retries on another."""

import contextlib
import os
import random
import socket
import threading
import time
import uuid
from collections.abc import Sequence
from typing import Literal, NamedTuple

import httpx
import psycopg

from tests.faults.write_checker import Operation, Row

# How a write is sent, and what identifies its attempts. "batch" posts rows, and the others send SQL.
PROTOCOLS = ("batch", "http-key", "http-attempt", "postgres-key", "postgres")
SQL_PROTOCOLS = PROTOCOLS[1:]
FAULTY_GATEWAY, STABLE_GATEWAY = 0, 1

Outcome = Literal["acknowledged", "conflict", "refused", "failed", "no response"]

_MAX_INTERRUPTION_DELAY_S = 0.5
_FIRST_TIMEOUT_S = 2.0
_RETRY_TIMEOUT_S = 120.0
_OUTCOMES_BY_SQLSTATE: dict[str, Outcome] = {
    "55000": "conflict",
    "25001": "refused",
    **dict.fromkeys(("53000", "58000", "57014", "42P01"), "failed"),
}


class Write(NamedTuple):
    protocol: str
    sql: str  # For "batch", the name of the table.
    rows: Sequence[Row] = ()  # Of a "batch".
    key: str = ""


def format_insert(table: str, rows: Sequence[Row]) -> str:
    return f"INSERT INTO {table} (id, value) VALUES {', '.join(map(str, rows))}"


def create_insert(protocol: str, table: str, rows: Sequence[Row]) -> Write:
    return Write(protocol, table if protocol == "batch" else format_insert(table, rows), rows, uuid.uuid4().hex)


class WriteClient:
    """Its tables have no other writer, so its operations are a sequence."""

    def __init__(self, cluster_file: dict, scenario: str, name: str, seed: int) -> None:
        self.scenario, self.name = scenario, name
        self.random = random.Random(f"{seed}/{name}")
        self.operations: list[Operation] = []
        self.outcomes: list[Outcome] = []  # Of every attempt.
        self._attempts: list[str] = []  # Since the last operation.
        self._gateways = cluster_file["gateways"]
        self._http = httpx.Client(headers={"Authorization": f"Bearer {cluster_file['token']}"}, trust_env=False)
        self._faulty_connection = self._connect(FAULTY_GATEWAY)  # A paused gateway would accept no new one.

    def close(self) -> None:
        self._http.close()
        self._faulty_connection.close()

    def record(self, table: str, kind: str, rows: Sequence[Row] | None, min_count: int = 1, max_count: int = 1) -> None:
        rows, attempts = rows if rows is None else tuple(rows), tuple(self._attempts[-6:])
        self.operations.append(Operation(self.scenario, table, kind, rows, min_count, max_count, attempts))

    def run_statement(self, sql: str, is_done_without_table: bool = False) -> list[list[int]]:
        """Send an idempotent statement until it succeeds, or one that drops a table until that is absent."""
        deadline_s = time.monotonic() + _RETRY_TIMEOUT_S
        while True:
            request = {"sql": sql, "mode": "exact", "allow_partial": False}
            response = self._post(STABLE_GATEWAY, "/v1/query", _RETRY_TIMEOUT_S, json=request)
            if response.is_success:
                return response.json()["rows"]
            if is_done_without_table and response.json()["error"]["code"] == "unknown_table":
                return []
            assert response.json()["error"]["retryable"] and time.monotonic() < deadline_s, f"{sql}: {response.text}"
            time.sleep(0.1)

    def read_rows(self, table: str) -> list[Row]:
        return [tuple(row) for row in self.run_statement(f"SELECT id, value FROM {table}")]

    def interrupt_write(self, write: Write, interruption: str | None = None) -> Outcome:
        """Send the first attempt to the faulty gateway. The client gives up after _FIRST_TIMEOUT_S in any case."""
        interruption = interruption or self.random.choice(("timeout", "cancel", "disconnect", "none"))
        delay_s = _MAX_INTERRUPTION_DELAY_S * self.random.random() ** 3 + 0.002  # Storing takes milliseconds.
        return self._send_attempt(write, 0, FAULTY_GATEWAY, interruption, delay_s)

    def complete_write(self, write: Write, first_outcome: Outcome | None = None) -> tuple[int, int]:
        """Retry until the answer is final, and return how often each row may be stored, at least and at most.

        A write with a key is repeated even after its success, as if the response had been lost.
        """
        outcomes, deadline_s = [first_outcome] if first_outcome else [], time.monotonic() + _RETRY_TIMEOUT_S
        is_final = first_outcome == "acknowledged" and write.protocol == "postgres"
        while not is_final:
            outcomes.append(self._send_attempt(write, len(outcomes), STABLE_GATEWAY, "none", 0.0))
            is_final = outcomes[-1] in ("acknowledged", "conflict", "refused")
            assert time.monotonic() < deadline_s, self._attempts
            time.sleep(0 if is_final else 0.1)
        # As in PostgreSQL, a success that was sent and not received is repeated, unless the write has a key.
        max_count = 1 + (outcomes.count("no response") if write.protocol == "postgres" else 0)
        return int("acknowledged" in outcomes), max_count

    def _send_attempt(self, write: Write, index: int, gateway: int, interruption: str, delay_s: float) -> Outcome:
        timeout_s = _FIRST_TIMEOUT_S if gateway == FAULTY_GATEWAY else _RETRY_TIMEOUT_S
        if write.protocol.startswith("postgres"):
            outcome = self._send_postgres(write, gateway, interruption, delay_s, timeout_s)
        else:
            outcome = self._send_http(write, index, gateway, timeout_s if interruption == "none" else delay_s)
        self._attempts.append(f"{write.protocol} {write.sql[:40]!r} on gateway-{gateway}, {interruption}: {outcome}")
        self.outcomes.append(outcome)
        return outcome

    def _post(self, gateway: int, path: str, timeout_s: float, **options: object) -> httpx.Response:
        return self._http.post(self._gateways[gateway]["http_url"] + path, timeout=timeout_s, **options)

    def _send_http(self, write: Write, index: int, gateway: int, timeout_s: float) -> Outcome:
        try:
            if write.protocol == "batch":
                headers = {"Content-Type": "text/csv", "Idempotency-Key": write.key}
                body = "id,value\n" + "".join(f"{row_id},{value}\n" for row_id, value in write.rows)
                response = self._post(gateway, f"/v1/tables/{write.sql}/rows", timeout_s, content=body, headers=headers)
            else:
                has_key = write.protocol == "http-key"
                identity = {"idempotency_key": write.key} if has_key else {"attempt": [write.key, index]}
                response = self._post(gateway, "/v1/query", timeout_s, json={"sql": write.sql, **identity})
        except httpx.TransportError:
            return "no response"
        if response.is_success:
            return "acknowledged"
        error = response.json()["error"]
        assert error["retryable"] or error["code"] in ("idempotency_conflict", "unknown_table"), (write, error)
        return "conflict" if error["code"] == "idempotency_conflict" else "failed"

    def _connect(self, gateway: int) -> psycopg.Connection:
        return psycopg.connect(self._gateways[gateway]["postgres_url"], autocommit=True)

    def _send_postgres(
        self, write: Write, gateway: int, interruption: str, delay_s: float, timeout_s: float
    ) -> Outcome:
        """Each attempt closes its connection, so a client has one attempt on the faulty gateway."""
        settings = f"SET statement_timeout = {round(delay_s * 1000) if interruption == 'timeout' else 0}; "
        settings += f"SET draftmark.idempotency_key = '{write.key}'; " if write.protocol == "postgres-key" else ""
        connection = self._faulty_connection if gateway == FAULTY_GATEWAY else self._connect(gateway)
        with contextlib.closing(connection), socket.socket(fileno=os.dup(connection.fileno())) as stream:

            def disconnect() -> None:
                with contextlib.suppress(OSError):
                    stream.shutdown(socket.SHUT_RDWR)

            def cancel_statement() -> None:
                with contextlib.suppress(psycopg.Error):
                    connection.cancel_safe(timeout=_FIRST_TIMEOUT_S)

            timers = [threading.Timer(delay_s if interruption == "disconnect" else timeout_s, disconnect)]
            timers += [threading.Timer(delay_s, cancel_statement)] if interruption == "cancel" else []
            for timer in timers:
                timer.start()
            try:
                connection.execute(settings + write.sql)
                return "acknowledged"
            except psycopg.Error as error:
                assert error.sqlstate is None or error.sqlstate in _OUTCOMES_BY_SQLSTATE, (write, error)
                return _OUTCOMES_BY_SQLSTATE.get(error.sqlstate, "no response")
            finally:
                for timer in timers:
                    timer.cancel()
                    timer.join()
