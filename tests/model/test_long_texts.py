"""The texts of a host's rows may exceed the 2 GiB of one Arrow array."""

import numpy as np

from draftmark.model.batches import iterate_batches
from draftmark.model.delta import build_delta
from tests.store.test_writer import NOTE_SCHEMA, create_notes


def test_batches_are_bounded_by_the_bytes_of_their_texts():
    chunks = (create_notes([f"{1000 * chunk + row:>50000}" for row in range(1000)]) for chunk in range(8))
    assert [batch.row_count for batch in iterate_batches(NOTE_SCHEMA, chunks)] == [3000, 3000, 2000]


def test_delta_does_not_copy_a_long_text_for_each_of_its_rows():
    rows = create_notes([*map(str, range(100_000)), "x" * 60_000], np.arange(200_000).clip(max=100_000))
    assert 0 < len(build_delta(NOTE_SCHEMA, [rows], 0.5, 1)) < 16 << 20
