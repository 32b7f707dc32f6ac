import numpy as np
import pytest

from draftmark.model import budget
from draftmark.model.budget import PieceSizes, assign_tiers, compute_budget_bytes
from draftmark.model.model_set import open_model
from draftmark.model.tiers import FIRST_SHAPED_TIER
from tests.model.model_helpers import SCHEMA, generate_rows, train_file

PIECE_COUNT = 80
KEY_COUNT = 1000
ROW_BYTES = 64


@pytest.fixture(scope="module")
def tiers():
    return open_model(train_file(SCHEMA, generate_rows(1, 200_000))).tiers


def assign_family_tiers(tiers):
    """Return the tiers of the table, of Zipf keys that are each in one piece, and of as many that are in all."""
    counts = 5_000_000 // np.arange(1, KEY_COUNT + 1)
    row_counts, keys = np.concatenate([[counts.sum()], counts, counts]), np.arange(2 * KEY_COUNT + 1, dtype=np.int32)
    is_spread = (keys == 0) | (keys > KEY_COUNT)
    piece_counts = np.where(is_spread, row_counts // PIECE_COUNT, row_counts)
    masks = [is_spread | (keys % PIECE_COUNT == index) for index in range(PIECE_COUNT)]
    pieces = [PieceSizes(keys[mask], piece_counts[mask]) for mask in masks]
    key_tiers = assign_tiers(tiers, row_counts, pieces, len(keys), ROW_BYTES, False, np.inf)
    assert tiers.offsets["record_bytes"][key_tiers].sum() <= 1.01 * compute_budget_bytes(
        counts.sum() * ROW_BYTES, False
    )
    return np.split(key_tiers, [1, KEY_COUNT + 1])


def test_spread_keys_get_the_piece_bytes_that_other_keys_leave(tiers, monkeypatch):
    *_, pooled_tiers = assign_family_tiers(tiers)
    monkeypatch.setattr(budget, "_BACKGROUND_POOL_SHARE", 0)
    *_, assured_tiers = assign_family_tiers(tiers)
    assert assured_tiers.min() < FIRST_SHAPED_TIER <= pooled_tiers.min()
    assert (pooled_tiers >= assured_tiers).all()
