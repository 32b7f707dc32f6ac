"""Synopses survive the byte format, with only the stated noise, and damaged bytes are refused."""

import struct
from functools import cache

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.coding import tiers
from draftmark.model.coding.reference import create_reference
from draftmark.model.coding.synopsis_format import (
    LOSSLESS,
    Precision,
    decode_reference,
    decode_synopsis,
    encode_reference,
    encode_synopsis,
)
from draftmark.model.container import pack_arrays
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.table import fit_table
from draftmark.model.synopsis.parts import Moment, StratumSet
from tests.model.awkward_tables import AWKWARD_TABLES
from tests.model.model_helpers import SCHEMA, generate_rows, infer_table

DITHERED = Precision(0.01, 0.3)
SETTINGS = FittingSettings(pilot_row_count=5000, exact_row_count=2000, grid_share=0.03)


def fit_rows(schema, rows):
    return fit_table(schema, [lambda: [rows]], len(rows), 0, SETTINGS)


@cache
def fit_example(seed=0):
    return fit_rows(SCHEMA, generate_rows(seed, 100_000))


def list_tiers(synopsis):
    return [tier for stratum_set in synopsis.stratum_sets for tier in stratum_set.tiers]


def list_grids(synopsis):
    return [grid for tier in list_tiers(synopsis) for grid in (tier.totals, tier.bins) if grid]


def map_tiers(synopsis, transform):
    sets = (StratumSet(each.columns, tuple(map(transform, each.tiers))) for each in synopsis.stratum_sets)
    return replace(synopsis, stratum_sets=tuple(sets))


def map_values(synopsis, transform):
    def map_grid(grid):
        return grid and replace(grid, values=transform(grid.values.copy()))

    return map_tiers(synopsis, lambda tier: replace(tier, totals=map_grid(tier.totals), bins=map_grid(tier.bins)))


def sort_sample(sample):
    table = pa.table({**sample.columns, "size code": sample.size_codes, "level": sample.levels})
    return table.sort_by([(name, "ascending") for name in table.column_names])


def compute_errors(synopsis, decoded):
    """Return the error of each sum with noise, over its stated deviation. Assert that other moments are exact."""
    sums, errors = slice(1, 1 + len(synopsis.measures)), [np.zeros(0)]
    for grid, result in zip(list_grids(synopsis), list_grids(decoded), strict=True):
        deviations = np.zeros(grid.values.shape)
        if result.noise is not None:
            removed = grid.values[..., -1:] if synopsis.moments[-1].kind == "removed" else 0
            deviations[..., sums] = np.sqrt(result.noise[:, None] * (grid.values[..., :1] + 2 * removed))
        is_noisy = (deviations > 0) & np.isfinite(grid.values)
        np.testing.assert_array_equal(result.values[~is_noisy], grid.values[~is_noisy], strict=True)
        errors.append((result.values[is_noisy] - grid.values[is_noisy]) / deviations[is_noisy])
    return np.concatenate(errors)


def round_trip(synopsis, precision, reference=None, seed=0):
    original_bytes = pack_arrays(synopsis)
    decoded = decode_synopsis(encode_synopsis(synopsis, precision, seed, reference), reference)
    assert pack_arrays(synopsis) == original_bytes
    for name in ("schema", "row_count", "moments", "dictionaries", "has_attained_extremes"):
        assert getattr(decoded, name) == getattr(synopsis, name), name
    assert pack_arrays((decoded.structure, decoded.summaries)) == pack_arrays((synopsis.structure, synopsis.summaries))
    assert decoded.sample.level == synopsis.sample.level
    assert sort_sample(decoded.sample).equals(sort_sample(synopsis.sample))
    assert [each.columns for each in decoded.stratum_sets] == [each.columns for each in synopsis.stratum_sets]
    for tier, result in zip(list_tiers(synopsis), list_tiers(decoded), strict=True):
        np.testing.assert_array_equal(result.codes, tier.codes, strict=True)
        assert result.bin_level == tier.bin_level
        if precision.totals and tier.extremes is not None:
            assert (result.extremes * [-1, 1] >= tier.extremes * [-1, 1]).all()
            np.testing.assert_allclose(result.extremes, tier.extremes, rtol=1 / 8)
        else:
            assert np.array_equal(result.extremes, tier.extremes)
    for grid, result in zip(list_grids(synopsis), list_grids(decoded), strict=True):
        assert np.array_equal([result.starts, result.ends], [grid.starts, grid.ends]) and result.width == grid.width
        assert (result.noise is None) == (precision == LOSSLESS) or grid.values.shape[3] == 1 or grid.noise is not None
    assert (np.abs(compute_errors(synopsis, decoded)) <= 3**0.5 + 1e-4).all()
    return decoded


@pytest.mark.parametrize("table_name", AWKWARD_TABLES)
def test_awkward_tables_round_trip(table_name):
    schema, rows = infer_table(AWKWARD_TABLES[table_name](np.random.default_rng(1))[0], "account")
    synopsis = fit_rows(schema, rows.take(np.arange(0, len(rows), 10)))
    assert any(tier.bins for tier in list_tiers(synopsis))
    round_trip(synopsis, LOSSLESS)
    round_trip(synopsis, DITHERED)
    round_trip(synopsis, DITHERED, create_reference(fit_rows(schema, rows[:3000])))


@pytest.mark.parametrize("row_count", [0, 1, 30])
@pytest.mark.parametrize("precision", [LOSSLESS, DITHERED])
def test_small_synopses_round_trip_and_serve_as_references(row_count, precision):
    synopsis = fit_rows(SCHEMA, generate_rows(1, 30)[:row_count])
    round_trip(synopsis, precision)
    round_trip(synopsis, precision, create_reference(fit_example()))
    round_trip(fit_example(), precision, create_reference(synopsis))


@pytest.mark.parametrize("precision", [LOSSLESS, DITHERED])
def test_table_without_measures_round_trips(precision):
    rows = generate_rows(2, 20_000)
    synopsis = fit_rows(*infer_table({name: rows[name] for name in ("ts", "lane", "status")}, "lane"))
    assert not synopsis.measures
    round_trip(synopsis, precision)


@pytest.mark.parametrize("bucket_count, stratum_count", [(0, None), (None, 0), (0, 0), (1, None)])
def test_cut_tiers_round_trip(bucket_count, stratum_count):
    """Their arrays are not contiguous, and their bins and totals have different rows."""

    def cut_grid(grid):
        bounds = {"starts": grid.starts[:bucket_count], "ends": grid.ends[:bucket_count]} if grid else {}
        return grid and replace(grid, values=grid.values[:bucket_count, :stratum_count], **bounds)

    def cut_tier(tier):
        extremes = None if tier.extremes is None else tier.extremes[:stratum_count]
        grids = {"totals": cut_grid(tier.totals), "bins": cut_grid(tier.bins)}
        return replace(tier, codes=tier.codes[:, :stratum_count], extremes=extremes, **grids)

    round_trip(map_tiers(fit_example(), cut_tier), DITHERED)


def test_sliced_sample_round_trips():
    sample = fit_example().sample
    columns = {name: column[3:-5] for name, column in sample.columns.items()}
    sample = replace(sample, columns=columns, size_codes=sample.size_codes[3:-5], levels=sample.levels[3:-5])
    round_trip(replace(fit_example(), sample=sample), LOSSLESS)


def test_reference_of_another_table_costs_only_bits():
    schema, rows = infer_table({"lane": np.arange(50), "other": np.arange(50.0)}, "lane")
    other = fit_rows(schema, rows)
    round_trip(fit_example(), DITHERED, create_reference(other))
    round_trip(other, DITHERED, create_reference(fit_example()))


def test_few_of_many_known_strata_round_trip_without_a_number_for_each(monkeypatch):
    synopsis, dense_counts = fit_example(), []

    def add_absent_strata(tier_codes):
        codes = np.hstack(tier_codes).repeat(100, axis=1)
        codes[0] += np.arange(codes.shape[1], dtype=np.int32) % 100 * 1000
        return [codes]

    strata = {each.columns: add_absent_strata([t.codes for t in each.tiers]) for each in synopsis.stratum_sets[1:]}
    reference, code_rows = create_reference(synopsis, strata), tiers.code_stratum_rows
    monkeypatch.setattr(tiers, "code_stratum_rows", lambda *each: dense_counts.append(len(each[1])) or code_rows(*each))
    round_trip(synopsis, DITHERED, reference)
    assert max(dense_counts, default=0) <= 101 < max(tier.codes.shape[1] for tier in list_tiers(synopsis))


def test_strata_keep_their_order_under_any_reference():
    synopsis, random = fit_example(), np.random.default_rng(0)
    strata = {
        each.columns: [random.permutation(tier.codes, axis=1)[:, ::2] for tier in each.tiers]
        for each in synopsis.stratum_sets[:-1]
    }
    round_trip(synopsis, DITHERED, decode_reference(encode_reference(create_reference(synopsis, strata))))


@pytest.mark.parametrize("precision", [LOSSLESS, DITHERED])
def test_huge_sums_stay_exact(precision):
    synopsis, random = fit_example(), np.random.default_rng(1)

    def plant_sums(values):
        sums = values[..., 1 : 1 + len(synopsis.measures)]
        is_planted = (random.random(sums.shape) < 0.02) & (values[..., :1] > 0)
        sums[is_planted] = random.choice([1e300, -1.7e308, 2.0**63, np.inf, -np.inf, np.nan], is_planted.sum())
        return values

    planted = map_values(synopsis, plant_sums)
    round_trip(planted, precision, create_reference(synopsis))
    round_trip(planted, precision)


@pytest.mark.parametrize("precision", [LOSSLESS, DITHERED])
@pytest.mark.parametrize("remaining_share", [-1, 0, 0.5])
def test_deletions_round_trip(precision, remaining_share):
    """Counts can be negative, columns can have different totals, and entries without rows can have sums."""

    def remove_rows(values):
        if values.shape[3] == 1:
            return values
        rows = np.floor(values[..., :1] * remaining_share)
        removed = values[..., :1] - rows.clip(0)
        return np.concatenate([rows, values[..., 1:] * np.sign(remaining_share + 0.1), removed], axis=3)

    synopsis = replace(map_values(fit_example(), remove_rows), moments=(*fit_example().moments, Moment("removed")))
    round_trip(synopsis, precision, create_reference(fit_example()))


def test_dither_errors_are_uniform_unbiased_and_independent():
    synopsis = map_values(fit_example(), lambda values: values)
    for grid in list_grids(synopsis):  # Equal sums are the worst case for rounding without dither.
        grid.values[..., 1 : 1 + len(synopsis.measures)] = 1.37 * grid.values[..., :1]
    reference = create_reference(fit_example())
    decoded = (
        decode_synopsis(encode_synopsis(synopsis, Precision(1, 1), seed, reference), reference) for seed in range(60)
    )
    errors = np.array([compute_errors(synopsis, each) for each in decoded])
    errors = errors[:, errors.any(axis=0)]  # The sum of only NULLs is exact.
    host_count, sum_count = errors.shape
    assert sum_count > 5000
    assert abs(errors.mean()) < 4 / errors.size**0.5
    shares = np.histogram(errors, 10, (-(3**0.5), 3**0.5))[0] / errors.size
    assert np.abs(shares - 0.1).max() < 4 * 0.3 / errors.size**0.5
    assert errors.sum(axis=0).var() / host_count == pytest.approx(1, abs=4 * (2 / sum_count) ** 0.5)
    assert np.abs(np.corrcoef(errors) - np.eye(host_count)).max() < 5 / sum_count**0.5
    spectrum = (np.abs(np.fft.rfft(errors, axis=1)) ** 2).mean(axis=0)
    assert np.abs(np.fft.irfft(spectrum)[1:]).max() / sum_count < 5.5 / errors.size**0.5  # At every distance.


def test_noise_depends_on_the_reference_and_not_on_the_rows():
    synopsis = fit_example()
    reference, doubled = create_reference(synopsis), map_values(synopsis, lambda values: 2 * values)
    first, second = (list_grids(round_trip(each, DITHERED, reference)) for each in (synopsis, doubled))
    assert all(np.array_equal(one.noise, other.noise) for one, other in zip(first, second, strict=True))
    rows, *sums = synopsis.stratum_sets[0].tiers[0].totals.values.sum(axis=(0, 1, 2))
    assert 0 < first[0].noise[0, 1] < 1.5 * DITHERED.totals * (sums[1] / rows) ** 2


def test_encoding_again_adds_noise():
    synopsis, reference = fit_example(), create_reference(fit_example())
    once = round_trip(synopsis, DITHERED, reference, seed=1)
    twice, copied = round_trip(once, DITHERED, reference, seed=2), round_trip(once, LOSSLESS)
    for first, second, copy in zip(*map(list_grids, (once, twice, copied)), strict=True):
        if first.noise is not None:
            assert np.array_equal(copy.values, first.values)
            assert ((first.noise <= copy.noise) & (copy.noise <= 1.04 * first.noise)).all()
            assert np.array_equal(second.noise, copy.noise + first.noise)
    assert 0.9 < compute_errors(synopsis, twice).var() < 1.02


def test_sizes_fall_with_precision_and_with_a_reference():
    synopsis, reference = fit_example(), create_reference(fit_example())
    sizes = [len(encode_synopsis(synopsis, Precision(each, each), 0, reference)) for each in (0, 0.003, 0.1, 1)]
    assert sizes == sorted(sizes, reverse=True)
    assert len(encode_synopsis(synopsis, Precision(1, 1), 0)) == pytest.approx(sizes[-1] + len(reference.data), abs=8)


def assert_corrupt(message, decode, *arguments):
    with pytest.raises(DraftmarkError, match=message) as raised:
        decode(*arguments)
    assert raised.value.code == ErrorCode.CORRUPT_DATA


def test_damaged_bytes_are_refused():
    synopsis = fit_rows(SCHEMA, generate_rows(1, 30))
    reference = create_reference(synopsis)
    file = encode_synopsis(synopsis, DITHERED, 0)
    for decode, data in ((decode_synopsis, file), (decode_reference, encode_reference(reference))):
        for index in range(len(data)):
            assert_corrupt("cannot be decoded", decode, data[:index])
            flipped = bytes([data[index] ^ 1 << index % 8])
            assert_corrupt("cannot be decoded", decode, data[:index] + flipped + data[index + 1 :])
        assert_corrupt("checksum", decode, data + b"\0")
        assert_corrupt("format version 2, expected", decode, data[:4] + struct.pack("<H", 2) + data[6:])
    assert_corrupt("magic b'DMMF'", decode_synopsis, pack_arrays(synopsis))
    assert_corrupt("magic b'DMSR'", decode_synopsis, encode_reference(reference))


def test_wrong_reference_is_refused():
    message = encode_synopsis(fit_example(), DITHERED, 0, create_reference(fit_example()))
    assert_corrupt("needs the reference .* none was given", decode_synopsis, message)
    assert_corrupt("needs the reference", decode_synopsis, message, create_reference(fit_example(1)))


@pytest.mark.parametrize("moment", [0, -1])
def test_fractional_counts_are_refused(moment):
    synopsis = map_values(fit_example(), lambda values: values)
    list_grids(synopsis)[0].values[0, 0, 0, moment] += 0.5
    with pytest.raises(ValueError, match="not an integer"):
        encode_synopsis(synopsis, LOSSLESS, 0)


@pytest.mark.parametrize("value", [-1, np.nan, np.inf])
def test_invalid_precision_is_refused(value):
    with pytest.raises(ValueError, match="precision must be"):
        encode_synopsis(fit_example(), Precision(0, value), 0)
