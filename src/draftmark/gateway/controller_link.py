"""A gateway's long poll of the controller. It only speeds things up: no answer's correctness depends on it."""

import asyncio
import logging
from collections.abc import Callable

from draftmark.concurrency.tasks import cancel_tasks, restart_on_failure
from draftmark.controller.model_messages import POLL_CONTROLLER, POLL_INTERVAL_S, ControllerReport, GatewayReport
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError

logger = logging.getLogger(__name__)

_MIN_POLL_INTERVAL_S = 0.005
_RETRY_DELAY_S = 0.1


class ControllerLink:
    def __init__(
        self,
        context: ProcessContext,
        create_report: Callable[[], GatewayReport],
        handle_response: Callable[[ControllerReport], None],
    ) -> None:
        self._context = context
        self._create_report = create_report
        self._handle_response = handle_response
        self._controller = context.topology.controller
        self._is_report_due = asyncio.Event()
        context.topology.add_listener(self._follow_controller)

    def send_report(self) -> None:
        """Abandon the current poll and start one with a new report."""
        self._is_report_due.set()

    async def run(self) -> None:
        while True:
            self._is_report_due.clear()
            poll = asyncio.create_task(restart_on_failure(self._poll_controller))
            try:
                await asyncio.sleep(_MIN_POLL_INTERVAL_S)
                await self._is_report_due.wait()
            finally:
                await cancel_tasks([poll])

    async def _poll_controller(self) -> None:
        while self._controller is not None:
            report = self._create_report()
            try:
                response = await self._context.rpc_client.call(
                    self._controller.address, POLL_CONTROLLER, report, POLL_INTERVAL_S + 1
                )
                self._handle_response(response)
            except DraftmarkError as error:
                logger.debug("polling the controller failed: %s", error)
                await asyncio.sleep(_RETRY_DELAY_S)

    def _follow_controller(self) -> None:
        if self._controller != self._context.topology.controller:
            self._controller = self._context.topology.controller
            self.send_report()
