"""Long texts enlarge neither the blocks of rows nor a model."""

import numpy as np

from draftmark.model.coding.synopsis_format import LOSSLESS, encode_synopsis
from draftmark.model.fitting.folding import _split_blocks
from tests.model.model_sets import fit_delta
from tests.store.test_writer import NOTE_SCHEMA, create_notes


def test_blocks_are_bounded_by_the_bytes_of_their_texts():
    chunks = (create_notes([f"{1000 * chunk + row:>50000}" for row in range(1000)]) for chunk in range(8))
    assert [len(block) for block in _split_blocks(chunks, 1 << 20)] == [3000, 3000, 2000]


def test_delta_does_not_copy_a_long_text_for_each_of_its_rows():
    rows = create_notes([*map(str, range(100_000)), "x" * 60_000], np.arange(200_000).clip(max=100_000))
    assert 0 < len(encode_synopsis(fit_delta(NOTE_SCHEMA, rows, 0.5), LOSSLESS, 0)) < 16 << 20
