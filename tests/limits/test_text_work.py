"""Work on texts that is far larger than its input."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from draftmark.concurrency.query_budget import QueryBudget
from draftmark.errors import DraftmarkError
from draftmark.sql.evaluation import evaluator
from draftmark.sql.evaluation.frames import Frame, build_exact_interval, take_interval
from draftmark.sql.evaluation.letter_case import match_pattern
from draftmark.sql.expressions import Constant, Slot, SqlType, create_call


def test_copies_of_a_text_are_charged_before_they_are_made():
    with QueryBudget("ann"), pytest.raises(DraftmarkError, match="with the texts"):
        take_interval(build_exact_interval(pa.array(["x" * 20_000])), pa.repeat(0, 50_000))


def test_pattern_matching_stops_once_the_query_is_cancelled(monkeypatch):
    texts, pattern = pa.array([None, *(f"{index:02000}" for index in range(100))]), "%1" + "%" * 400
    assert match_pattern("like", texts, pattern) == pc.match_substring(texts, "1")
    with QueryBudget("ann") as budget, pytest.raises(DraftmarkError, match="cancelled"):
        monkeypatch.setattr(pc, "match_like", lambda *_: setattr(budget, "is_cancelled", True))
        match_pattern("like", texts, pattern)


@pytest.mark.parametrize("is_encoded", [False, True])
@pytest.mark.parametrize(
    ("length", "repetition_count", "chunk_counts"), [(2, 1, (3, 2)), (1024, 1, (13, 12)), (2, 1000, (32, 32))]
)
def test_chunks_follow_the_length_of_the_texts(monkeypatch, is_encoded, length, repetition_count, chunk_counts):
    texts, slot = pa.array(["a" * length, None] * 4096), Slot(0, SqlType.TEXT)
    frame = Frame([build_exact_interval(texts.dictionary_encode() if is_encoded else texts)], len(texts))
    expression = create_call("||", (slot, slot), SqlType.TEXT)
    if repetition_count > 1:
        constants = [Constant(text, SqlType.TEXT) for text in ("a", "a" * repetition_count)]
        expression = create_call("replace", (expression, *constants), SqlType.TEXT)
    chunks, store_chunk = [], evaluator.store_chunk
    monkeypatch.setattr(evaluator, "store_chunk", lambda *each: chunks.append(store_chunk(*each)) or chunks[-1])
    result = evaluator.evaluate_expression(expression, frame).estimate
    assert result.to_pylist() == ["a" * 2 * length * repetition_count, None] * 4096
    assert len(chunks) == chunk_counts[is_encoded] and max(each.estimate.nbytes for each in chunks) <= 1 << 20
