import numpy as np
import pyarrow as pa
import pytest

from draftmark.concurrency.query_budget import QueryBudget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.arrays import encode_groups
from draftmark.sql.evaluation.evaluator import check_concatenation_bytes
from draftmark.sql.evaluation.frames import Frame, build_exact_interval
from draftmark.sql.expressions import Constant, Slot, SqlType, create_call


def test_many_numbers_are_grouped_without_a_hash_table(monkeypatch):
    monkeypatch.delattr("pyarrow.compute.dictionary_encode")
    numbers = np.tile([0.0, -0.0, *np.random.default_rng(1).random(600_000)], 2)
    values = pa.array(numbers, mask=np.arange(len(numbers)) % 1000 == 7)
    codes, row_indices = encode_groups([values, values], len(values))
    assert len(row_indices) == 600_002 and values.take(row_indices).take(codes).equals(values)


def test_oversized_concatenations_are_refused_before_evaluation_unless_they_may_be_null():
    outputs = 300 * [create_call("||", (Slot(0, SqlType.TEXT), Constant("x" * 4000, SqlType.TEXT)), SqlType.TEXT)]
    texts, nulls = (Frame([build_exact_interval(pa.array([each] * 1000, pa.string()))], 1000) for each in ("a", None))
    with QueryBudget("reader"):
        check_concatenation_bytes(outputs[:100], texts)
        check_concatenation_bytes(outputs, nulls)
        with pytest.raises(DraftmarkError, match="768 MiB"):
            check_concatenation_bytes(outputs, texts)


def test_failed_allocation_is_a_retryable_error():
    with pytest.raises(DraftmarkError) as caught, QueryBudget("reader"):
        pa.allocate_buffer(1 << 60)
    assert caught.value.code is ErrorCode.OVERLOADED
