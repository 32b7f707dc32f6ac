"""What the sender and the receiver of a synopsis share. A bad reference costs bits or noise, but never correctness."""

from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import xxhash

from draftmark.catalog.schema import TableSchema
from draftmark.model.coding.entropy import Coder
from draftmark.model.coding.envelope import REFERENCE_MAGIC, pack_envelope, unpack_envelope
from draftmark.model.coding.floats import expand_codes, round_to_codes
from draftmark.model.coding.moments import SumModel
from draftmark.model.coding.samples import read_values
from draftmark.model.coding.tables import code_table
from draftmark.model.stratum_index import StratumNumbering
from draftmark.model.synopsis.parts import StratumSet, Synopsis
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.model.synopsis.structure import Structure

Strata = Mapping[tuple[str, ...], Sequence[np.ndarray]]
FRACTION_BITS = 3  # Of the stored statistics of a stratum.
_MAX_PROBE_ROW_COUNT = 50_000
_MAX_MEAN_WEIGHT = 64
_CAP_QUANTILE, _CAP_FACTOR = 0.995, 30


class KnownStrata:
    """The strata of one stratum set, and their rows and their mean of each measure in the pilot."""

    def __init__(self, codes: np.ndarray, statistic_codes: np.ndarray) -> None:
        self.codes = codes
        self.row_counts = expand_codes(statistic_codes[0], FRACTION_BITS)
        self.means = expand_codes(statistic_codes[1:].T, FRACTION_BITS)

    @cached_property
    def stratum_index(self) -> StratumNumbering:
        return StratumNumbering(self.codes)


class ReferenceHeader(msgspec.Struct, frozen=True, array_like=True, eq=False):
    schema: TableSchema
    structure: Structure
    dictionaries: dict[str, pa.Array]
    measures: tuple[str, ...]
    # float64 [3, measure]: the table's mean, what its mean magnitude has more, and its standard deviation.
    table_statistics: np.ndarray
    stratum_counts: list[tuple[tuple[str, ...], int]]  # By the columns of a stratum set.


class Reference(NamedTuple):
    data: bytes
    digest: int
    header: ReferenceHeader
    strata: dict[tuple[str, ...], KnownStrata]

    def get_strata(self, columns: tuple[str, ...]) -> KnownStrata:
        return self.strata.get(columns) or KnownStrata(*_allocate_strata(columns, len(self.header.measures), 0))

    def create_sum_model(self, strata: KnownStrata, indices: np.ndarray, measures: Sequence[str]) -> SumModel:
        """Return the model of the strata with `indices`. A scale of 0, as of an unknown measure, prevents rounding."""
        sources = [(*self.header.measures, name).index(name) for name in measures]
        table_means, offsets, deviations = np.column_stack([self.header.table_statistics, np.zeros(3)])[:, sources]
        is_known = indices < len(strata.row_counts)
        means, weights = (
            np.tile(np.append(self.header.table_statistics[0], 0), (len(indices), 1)),
            np.ones(len(indices)),
        )
        means[is_known, :-1] = strata.means[indices[is_known]]
        weights[is_known] += np.minimum(strata.row_counts[indices[is_known]], _MAX_MEAN_WEIGHT)
        means = means.take(sources, axis=1)
        scales, table_scales = (np.minimum(np.abs(each) + offsets, deviations) for each in (means, table_means))
        return SumModel(means, weights, scales, table_means.copy(), table_scales)


@np.errstate(all="ignore")
def create_reference(pilot: Synopsis, strata: Strata | None = None) -> Reference:
    """Derive a reference from `pilot`. `strata` has the `codes` of each tier by the columns of its stratum set."""
    pilot_sets = {stratum_set.columns: stratum_set for stratum_set in pilot.stratum_sets}
    if strata is None:
        strata = {columns: [tier.codes for tier in each.tiers] for columns, each in pilot_sets.items()}
    table_statistics, encoder, stratum_counts = _compute_table_statistics(pilot), Coder(), []
    for columns, tier_codes in strata.items():
        codes = np.concatenate([np.zeros((len(columns), 0), np.int32), *tier_codes], axis=1)
        statistics = _compute_statistics(pilot_sets.get(columns, StratumSet(columns, ())), codes, table_statistics[0])
        code_table(encoder, [*codes, *round_to_codes(statistics, FRACTION_BITS)])
        stratum_counts.append((columns, codes.shape[1]))
    parts = pilot.schema, pilot.structure, pilot.dictionaries, pilot.measures, table_statistics, stratum_counts
    return decode_reference(pack_envelope(REFERENCE_MAGIC, ReferenceHeader(*parts), encoder))


def encode_reference(reference: Reference) -> bytes:
    return reference.data


def decode_reference(data: bytes) -> Reference:
    header, decoder, _ = unpack_envelope(REFERENCE_MAGIC, data, ReferenceHeader)
    strata = {}
    for columns, stratum_count in header.stratum_counts:
        codes, statistic_codes = _allocate_strata(columns, len(header.measures), stratum_count)
        code_table(decoder, [*codes, *statistic_codes])
        strata[columns] = KnownStrata(codes, statistic_codes)
    return Reference(bytes(data), xxhash.xxh3_64_intdigest(data), header, strata)


def _allocate_strata(columns: tuple[str, ...], measure_count: int, count: int) -> tuple[np.ndarray, np.ndarray]:
    return np.zeros((len(columns), count), np.int32), np.zeros((1 + measure_count, count), np.int64)


def cap_outliers(values: np.ndarray) -> np.ndarray:
    """A few outliers must not set the scale of the other rows, for their sizes or for the rounding of their sums."""
    if not values.any():
        return values
    cap = _CAP_FACTOR * np.quantile(np.abs(values[values != 0]), _CAP_QUANTILE, method="lower")
    return values.clip(-cap, cap)


def _compute_table_statistics(pilot: Synopsis) -> np.ndarray:
    sample, statistics = pilot.sample, np.zeros((3, len(pilot.measures)))
    rows = slice(None, None, 1 + len(sample.levels) // _MAX_PROBE_ROW_COUNT)
    weights = np.maximum(FRACTIONS[sample.size_codes[rows]] / FRACTIONS[sample.level], 1)
    weights /= weights.sum()
    for index, name in enumerate(pilot.measures):
        if (column := sample.columns.get(name)) is not None:
            values = read_values(pilot.dictionaries[name].take(column) if name in pilot.dictionaries else column)[rows]
            values = cap_outliers(values)
            mean, magnitude = (weights * values).sum(), (weights * np.abs(values)).sum()
            deviation = np.sqrt((weights * (values - mean) ** 2).sum())
            statistics[:, index] = mean, max(magnitude - abs(mean), 0), deviation
    return np.nan_to_num(statistics, posinf=0, neginf=0)


def _compute_statistics(stratum_set: StratumSet, codes: np.ndarray, table_means: np.ndarray) -> np.ndarray:
    """Return the rows and then the means of the strata `codes`. Each has one more row, which has `table_means`."""
    index, measure_count = StratumNumbering(codes), len(table_means)
    row_counts, totals = np.ones(codes.shape[1] + 1), np.tile(np.append(1.0, table_means), (codes.shape[1] + 1, 1))
    for tier in stratum_set.tiers:
        indices, tier_totals = index.find_strata(tier.codes), tier.totals.values[:, :, 0, : 1 + measure_count].sum(0)
        row_counts[indices] += np.abs(tier_totals[:, 0])
        if tier_totals.shape[1] > measure_count:
            totals[indices] += tier_totals * np.sign(tier_totals[:, :1])
    return np.vstack([row_counts - 0.5, np.nan_to_num(totals[:, 1:] / totals[:, :1], posinf=0, neginf=0).T])[:, :-1]
