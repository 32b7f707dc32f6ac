"""Work on texts that is far larger than its input."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from draftmark.concurrency.query_budget import QueryBudget
from draftmark.errors import DraftmarkError
from draftmark.sql.evaluation.frames import build_exact_interval, take_interval
from draftmark.sql.evaluation.letter_case import match_pattern


def test_copies_of_a_text_are_charged_before_they_are_made():
    with QueryBudget("ann"), pytest.raises(DraftmarkError, match="with the texts"):
        take_interval(build_exact_interval(pa.array(["x" * 20_000])), pa.repeat(0, 50_000))


def test_pattern_matching_stops_once_the_query_is_cancelled(monkeypatch):
    texts, pattern = pa.array([None, *(f"{index:02000}" for index in range(100))]), "%1" + "%" * 400
    assert match_pattern("like", texts, pattern) == pc.match_substring(texts, "1")
    with QueryBudget("ann") as budget, pytest.raises(DraftmarkError, match="cancelled"):
        monkeypatch.setattr(pc, "match_like", lambda *_: setattr(budget, "is_cancelled", True))
        match_pattern("like", texts, pattern)
