"""The entropy coder and the table coder are lossless for any values, and near the entropy for regular ones."""

import numpy as np
import pytest

from draftmark.model.coding.entropy import Coder
from draftmark.model.coding.floats import expand_codes, round_to_codes
from draftmark.model.coding.tables import code_table

INT64 = np.iinfo(np.int64)
SPECIAL_DOUBLES = [0.0, -0.0, 5e-324, -1e-300, 0.1 + 0.2, 2.0**63, -(2.0**63), 1e300, -1.7e308, np.inf, -np.inf]


def round_trip(columns, masks=None):
    """Assert that `columns` decode to the same bits, and return the coded bits per row without the histograms."""
    encoder, decoded = Coder(), [np.ones_like(column) for column in columns]
    code_table(encoder, columns, masks=masks)
    coded = encoder.finish_encoding()
    code_table(Coder(coded), decoded, masks=masks)
    assert [column.tobytes() for column in decoded] == [column.tobytes() for column in columns]
    return 8 * (len(coded.words) + len(coded.raw_bits)) / max(len(columns[0]), 1)


@pytest.mark.parametrize("row_count", [0, 1, 11, 12, 13, 64, 65, 1000, 20_000])
def test_any_values_round_trip(row_count):
    random = np.random.default_rng(row_count)
    bits = random.integers(INT64.min, INT64.max, row_count, endpoint=True)
    is_valid, prices = random.random(row_count) < 0.1, random.integers(0, 10**5, row_count) / 100
    specials = random.choice([*SPECIAL_DOUBLES, np.nan], row_count)
    columns = [
        is_valid,
        np.where(is_valid, bits, 0),
        np.where(is_valid, prices, 0),
        bits,
        bits + 1,
        bits >> random.integers(0, 64, row_count),
        bits.view(np.float64),
        random.choice([INT64.min, INT64.max, 0, -1], row_count),
        random.choice([INT64.min, 0], row_count),
        np.full(row_count, -7),
        -3 * random.integers(0, 100, row_count),
        specials,
        np.where(random.random(row_count) < 0.005, specials, prices),
        random.normal(size=row_count).astype(np.float32).astype(np.float64),
        random.integers(0, 256, row_count).astype(np.uint8),
    ]
    round_trip(columns, {1: 0, 2: 0})


def test_every_symbol_has_a_slot_beside_a_dominant_one():
    magnitudes = np.concatenate([np.arange(16), (np.arange(4, 8) << np.arange(61)[:, None]).ravel()])
    assert round_trip([np.concatenate([np.zeros(300_000, np.int64), magnitudes, ~magnitudes])]) < 0.2


@pytest.mark.parametrize("mean", [0.02, 0.5, 8])
def test_counts_take_their_entropy(mean):
    counts = np.random.default_rng(0).poisson(mean, 100_000)
    shares = np.unique_counts(counts).counts / len(counts)
    assert round_trip([counts]) < 0.01 - 1.01 * (shares * np.log2(shares)).sum()


def test_dependent_columns_take_only_their_own_bits():
    random = np.random.default_rng(1)
    times, keys = random.integers(0, 1 << 20, 50_000) * 1000, random.integers(0, 256, 50_000)
    independent_bits = round_trip([times, keys])
    assert independent_bits < 28.3
    dependent_columns = {
        "second time": (times + random.integers(0, 16, len(times)), 4),
        "day": (times // 86_400_000 * 86_400_000, 0),
        "function of the key": (random.integers(0, 1 << 40, 256)[keys], 0.3),
        "decimal": (random.integers(0, 1024, len(times)) / 100, 10),
        "float32": ((1 + random.random(len(times), np.float32)).astype(np.float64), 23),
    }
    for name, (column, bits) in dependent_columns.items():
        assert round_trip([times, keys, column]) - independent_bits < bits + 0.3, name


def test_codes_of_doubles_round_in_the_given_direction():
    values = np.concatenate([SPECIAL_DOUBLES, np.arange(-16, 17), np.random.default_rng(2).normal(0, 100, 1000)])
    lows, nearest, highs = (expand_codes(round_to_codes(values, 3, direction), 3) for direction in (-1, 0, 1))
    assert (lows <= values).all() and (values <= highs).all() and ((nearest == lows) | (nearest == highs)).all()
    assert np.array_equal(lows[11:44], highs[11:44])
    assert (highs[11:] - lows[11:] <= np.abs(values[11:]) / 8).all()
