"""One row has the date 9999-12-31 in a timestamp column other than the time column."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import queries


def test_scan_gets_a_longer_timeout_after_the_models_exceed_a_limit(monkeypatch):
    refusal, extended_source = DraftmarkError(ErrorCode.LIMIT_EXCEEDED, "too many groups"), Mock()
    monkeypatch.setattr(queries, "_execute_plan", AsyncMock(side_effect=refusal))
    monkeypatch.setattr(queries, "_extend_timeout", lambda *_: extended_source)
    monkeypatch.setattr(queries, "_scan_instead", scan_instead := AsyncMock())
    query = SimpleNamespace(request=SimpleNamespace(mode="auto"))
    asyncio.run(queries._answer_aggregates(query, Mock()))
    scan_instead.assert_awaited_once_with(query, extended_source, refusal)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the column's last bin reaches to the placeholder")
def test_models_list_only_the_years_that_may_have_rows(session):
    table = session.create_table("delivered_at TIMESTAMP")
    seconds = 1_800_000_000 + np.random.default_rng(1).integers(0, 7 * 86_400, 400_000)
    seconds[0] = 253_402_214_400
    watermark = session.insert_columns(table, delivered_at=seconds.astype("datetime64[s]"))
    session.run_query(f"OPTIMIZE TABLE {table}")
    sql = f"SELECT date_trunc('year', delivered_at), COUNT(*) FROM {table} GROUP BY 1"
    response = session.post_query(sql, mode="model", min_watermark=watermark, timeout_ms=30_000).raise_for_status()
    assert len(response.json()["rows"]) < 100
