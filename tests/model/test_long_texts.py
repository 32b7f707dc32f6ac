"""A model does not grow with the repetitions of a long text."""

import numpy as np

from draftmark.model.coding.synopsis_format import LOSSLESS, encode_synopsis
from tests.model.model_sets import fit_delta
from tests.store.test_writer import NOTE_SCHEMA, create_notes


def test_delta_does_not_copy_a_long_text_for_each_of_its_rows():
    rows = create_notes([*map(str, range(100_000)), "x" * 60_000], np.arange(200_000).clip(max=100_000))
    assert 0 < len(encode_synopsis(fit_delta(NOTE_SCHEMA, rows, 0.5), LOSSLESS, 0)) < 16 << 20
