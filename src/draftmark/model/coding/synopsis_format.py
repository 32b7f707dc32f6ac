"""Encoding and decoding of a synopsis: a header with its shapes, and then its arrays through one entropy coder."""

import math

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from draftmark.catalog.schema import TableSchema
from draftmark.model.coding.entropy import Coder
from draftmark.model.coding.envelope import SYNOPSIS_MAGIC, create_corruption_error, pack_envelope, unpack_envelope
from draftmark.model.coding.lossless_tiers import SetColumns, choose_lossless_tiers
from draftmark.model.coding.reference import Reference, create_reference, decode_reference, encode_reference
from draftmark.model.coding.samples import SAMPLE_TYPES, choose_block_size, decode_sample, encode_sample
from draftmark.model.coding.tables import code_concatenated_tables
from draftmark.model.coding.tiers import Precision, TierCoder, has_rounded_extremes
from draftmark.model.synopsis.parts import ColumnSummary, Grid, Moment, StratumSet, Synopsis, Tier
from draftmark.model.synopsis.sketches import SketchSet
from draftmark.model.synopsis.structure import Structure

__all__ = ["LOSSLESS", "Precision", "decode_reference", "decode_synopsis", "encode_reference", "encode_synopsis"]

LOSSLESS = Precision()


class _GridHeader(msgspec.Struct, array_like=True):
    shape: tuple[int, int, int, int]
    width: int
    has_noise: bool  # After decoding.


class _TierHeader(msgspec.Struct, array_like=True):
    totals: _GridHeader
    bin_level: int
    bins: _GridHeader | None
    has_extremes: bool
    is_lossless: bool = False  # Whether its totals and extremes ignore the precision.


class _SummaryHeader(msgspec.Struct, array_like=True):
    bin_count: int
    is_double: bool
    max_scaled_negative: float
    max_scaled_positive: float
    min_magnitude: float = 0.0


class _Header(msgspec.Struct, array_like=True):
    reference_digest: int
    precision: Precision
    seed: int
    schema: TableSchema | None  # None if it is the reference's.
    structure: Structure | None
    row_count: int
    has_attained_extremes: bool
    moments: tuple[Moment, ...]
    dictionaries: dict[str, tuple[int, pa.Array | None]]  # The length of the reference's prefix, and the other values.
    stratum_sets: list[tuple[tuple[str, ...], list[_TierHeader]]]
    summaries: dict[str, _SummaryHeader]
    sample: tuple[int, int, dict[str, tuple[int, bool]]]  # The arguments of `decode_sample`.
    sketch_sets: tuple[SketchSet, ...] = ()
    attained_sets: tuple[tuple[str, ...], ...] = ()
    sample_block_row_count: int | None = None  # None: one block.


def encode_synopsis(
    synopsis: Synopsis,
    precision: Precision,
    seed: int,
    reference: Reference | None = None,
    preferred_sets: SetColumns = (),
) -> bytes:
    """Return a message, or without `reference` a self-contained file.

    Rounding errors are independent only if `seed`, in [0, 2**64), differs between all synopses that are ever added.
    """
    if not all(0 <= value < math.inf for value in precision):
        raise ValueError(f"precision must be finite and at least 0, but is {precision}")
    shared = reference or create_reference(synopsis)
    header, encoder = _create_header(synopsis, precision, seed, shared, preferred_sets), Coder()
    encode_sample(encoder, synopsis.schema, synopsis.sample, header.sample_block_row_count)
    _code_tables(encoder, synopsis, header, shared)
    return pack_envelope(SYNOPSIS_MAGIC, header, encoder, b"" if reference else shared.data)


def decode_synopsis(data: bytes, reference: Reference | None = None) -> Synopsis:
    """`reference` must be the encoder's, unless `data` is self-contained. Only the sample's rows change their order."""
    header, decoder, reference_data = unpack_envelope(SYNOPSIS_MAGIC, data, _Header)
    reference = decode_reference(reference_data) if reference_data else reference
    if reference is None or reference.digest != header.reference_digest:
        given = f"{reference.digest:016x}" if reference else "none"
        raise create_corruption_error(f"it needs the reference {header.reference_digest:016x}, but {given} was given")
    schema, measure_count = header.schema or reference.header.schema, sum(each.kind == "sum" for each in header.moments)
    synopsis = Synopsis(
        schema,
        header.row_count,
        header.structure or reference.header.structure,
        {name: _join_dictionary(reference, name, *parts) for name, parts in header.dictionaries.items()},
        header.moments,
        tuple(
            StratumSet(columns, tuple(_allocate_tier(tier, len(columns), measure_count) for tier in tiers))
            for columns, tiers in header.stratum_sets
        ),
        {name: _allocate_summary(each) for name, each in header.summaries.items()},
        decode_sample(decoder, schema, *header.sample, block_row_count=header.sample_block_row_count),
        header.has_attained_extremes,
        header.sketch_sets,
        header.attained_sets,
    )
    _code_tables(decoder, synopsis, header, reference)
    return synopsis


def _code_tables(coder: Coder, synopsis: Synopsis, header: _Header, reference: Reference) -> None:
    tier_coder = TierCoder(coder, synopsis, reference, header.precision)
    tiers = [(stratum_set.columns, tier) for stratum_set in synopsis.stratum_sets for tier in stratum_set.tiers]
    tier_headers = (tier for _, own_tiers in header.stratum_sets for tier in own_tiers)
    for index, ((columns, tier), tier_header) in enumerate(zip(tiers, tier_headers, strict=True)):
        digest = xxhash.xxh3_128_intdigest(index.to_bytes(8, "little"), header.seed)
        totals_precision = 0.0 if tier_header.is_lossless else header.precision.totals
        tier_coder.code_tier(columns, tier, totals_precision, (digest >> 65, digest & (2**63 - 1)))
    for dtype in (np.int64, np.float64):
        summaries = (each for each in synopsis.summaries.values() if each.minimums.dtype == dtype)
        parts = zip(*((each.row_counts, each.minimums, each.maximums) for each in summaries), strict=True)
        code_concatenated_tables(coder, list(parts))


def _create_header(
    synopsis: Synopsis, precision: Precision, seed: int, reference: Reference, preferred_sets: SetColumns
) -> _Header:
    shared, sample = reference.header, synopsis.sample
    sample_layout = {
        name: (SAMPLE_TYPES.index(each.type), each.null_count > 0) for name, each in sample.columns.items()
    }
    lossless_tiers = choose_lossless_tiers(synopsis, precision.lossless_share, preferred_sets)
    rounded_sets = {
        each.columns
        for each in synopsis.stratum_sets
        if any(has_rounded_extremes(tier, precision.totals) for tier in each.tiers if tier not in lossless_tiers)
    }
    return _Header(
        reference.digest,
        Precision(*map(float, precision)),
        int(seed),
        None if synopsis.schema == shared.schema else synopsis.schema,
        None if synopsis.structure.structure_id == shared.structure.structure_id else synopsis.structure,
        synopsis.row_count,
        synopsis.has_attained_extremes,
        synopsis.moments,
        {name: _split_dictionary(each, shared.dictionaries.get(name)) for name, each in synopsis.dictionaries.items()},
        [
            (each.columns, [_describe_tier(tier, precision, tier in lossless_tiers) for tier in each.tiers])
            for each in synopsis.stratum_sets
        ],
        {
            name: _SummaryHeader(
                len(each.row_counts),
                each.minimums.dtype == "f8",
                each.max_scaled_negative,
                each.max_scaled_positive,
                each.min_magnitude,
            )
            for name, each in synopsis.summaries.items()
        },
        (sample.level, len(sample.levels), sample_layout),
        synopsis.sketch_sets,
        tuple(columns for columns in synopsis.attained_sets if columns not in rounded_sets),
        choose_block_size(sample),
    )


def _describe_tier(tier: Tier, precision: Precision, is_lossless: bool) -> _TierHeader:
    def describe_grid(grid: Grid, grid_precision: float) -> _GridHeader:
        has_noise = grid.noise is not None or (grid_precision > 0 and grid.values.shape[3] > 1)
        return _GridHeader(grid.values.shape, grid.width, has_noise)

    bins = describe_grid(tier.bins, precision.bins) if tier.bins else None
    totals = describe_grid(tier.totals, 0.0 if is_lossless else precision.totals)
    return _TierHeader(totals, tier.bin_level, bins, tier.extremes is not None, is_lossless)


def _allocate_summary(header: _SummaryHeader) -> ColumnSummary:
    bin_count, is_double, *limits = msgspec.structs.astuple(header)
    return ColumnSummary(np.zeros(bin_count, np.int64), *np.zeros((2, bin_count), "f8" if is_double else "i8"), *limits)


def _allocate_tier(header: _TierHeader, column_count: int, measure_count: int) -> Tier:
    def allocate_grid(grid: _GridHeader) -> Grid:
        starts, ends = np.zeros((2, grid.shape[0]), np.int64)
        noise = np.zeros((stratum_count, measure_count)) if grid.has_noise else None
        return Grid(starts, ends, np.zeros(grid.shape), noise, grid.width)

    stratum_count = header.totals.shape[1]
    codes, bins = np.zeros((column_count, stratum_count), np.int32), allocate_grid(header.bins) if header.bins else None
    extremes = np.zeros((stratum_count, measure_count, 2)) if header.has_extremes else None
    return Tier(codes, allocate_grid(header.totals), header.bin_level, bins, extremes)


def _split_dictionary(values: pa.Array, base: pa.Array | None) -> tuple[int, pa.Array | None]:
    if base is None or base.type != values.type:
        return 0, values
    length = min(len(values), len(base))
    if not values[:length].equals(base[:length]):
        length = max(pc.index(pc.not_equal(values[:length], base[:length]), True).as_py(), 0)
    return length, values[length:] if length < len(values) else None


def _join_dictionary(reference: Reference, name: str, prefix_length: int, rest: pa.Array | None) -> pa.Array:
    if not prefix_length:
        return rest
    prefix = reference.header.dictionaries[name][:prefix_length]
    return prefix if rest is None else pa.concat_arrays([prefix, rest])
