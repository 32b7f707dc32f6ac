"""The deltas of many hosts, each of which has nearly as many group values as rows.

A compact delta has each group value's row count, but no sums by key and no combinations. It names only the values that
are missing from a reference: a list of frequent values, which the merger sends to each host once.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np
import pyarrow as pa
import xxhash

from draftmark.model.container import Arrays, pack_arrays
from draftmark.model.delta import BASE_SAMPLE_RATE, MAX_FULL_HOST_COUNT, choose_sample_rate, merge_points, sample_rows
from draftmark.model.keys import KeySet, get_value_types, merge_dictionaries
from draftmark.model.point_model import PointHeader, PointModel, open_point_model
from draftmark.model.weights import WeightSet
from draftmark.model.wire.wire_format import compress_message, decompress_message
from draftmark.schema import TableSchema

_MAX_REFERENCE_SIZE = 32_768  # Per group column.
_MAX_REFERENCE_USE_COUNT = 150  # The frequent values can change.
MAX_CACHED_REFERENCE_COUNT = 32


class ReferenceOffer(msgspec.Struct, frozen=True):
    digest: str
    content: bytes  # Empty if the shard's last delta used this reference.


class _CompactKeys(msgspec.Struct):
    """One group column. Codes index the reference's values, and then `new_values`."""

    new_values: pa.Array
    row_counts: np.ndarray  # [code]
    point_codes: np.ndarray


class _CompactHeader(msgspec.Struct):
    header: PointHeader
    reference_digest: str  # Empty if the host lacks the reference.
    table_totals: np.ndarray  # [weight]
    columns: list[_CompactKeys]


def needs_compact_deltas(row_count: int, host_count: int) -> bool:
    """Return whether the full deltas of all hosts would be too much to send to one node and to merge within a tick."""
    return host_count > MAX_FULL_HOST_COUNT and choose_sample_rate(row_count) <= BASE_SAMPLE_RATE


class CompactDeltaBuilder:
    """A host's side. Losing its state only makes one delta larger."""

    def __init__(self) -> None:
        self._references: dict[str, list[pa.Array]] = {}

    def build_delta(
        self, schema: TableSchema, chunks: Iterable[pa.Table], sample_rate: float, seed: int, offer: ReferenceOffer
    ) -> bytes:
        references = self._references
        if offer.content:  # The dictionary is replaced, not changed, since other threads read it.
            kept = list(references.items())[1 - MAX_CACHED_REFERENCE_COUNT :]
            references = dict([*kept, (offer.digest, decompress_message(offer.content, list[pa.Array])[0])])
            self._references = references
        digest = offer.digest if offer.digest in references else ""
        header, arrays = sample_rows(schema, chunks, sample_rate, seed)
        model, columns = PointModel(header, arrays, 0), []
        for index, known_values in enumerate(references[digest] if digest else _list_no_values(schema)):
            start, stop = model.keys.family_starts[index + 1 : index + 3]
            values, (_, codes) = merge_dictionaries(known_values.type, [known_values, model.keys.dictionaries[index]])
            row_counts = np.bincount(codes, model.totals[0, start:stop]).astype(np.int64)
            columns.append(
                _CompactKeys(values[len(known_values) :], row_counts, codes[model.point_keys[index] - start])
            )
        points = {name: arrays[name] for name in ("max_contributions", "values", "multiplicities")}
        return compress_message(_CompactHeader(header, digest, model.totals[:, 0], columns), points)


@dataclass(frozen=True)
class KeyReference:
    """The merger's side, for one table. The default has no values."""

    dictionaries: list[pa.Array] = field(default_factory=list)
    offer: ReferenceOffer = field(default_factory=lambda: ReferenceOffer("", b""))
    holder_ids: frozenset[int] = frozenset()  # The shards whose last delta used it.
    remaining_use_count: int = 0

    def get_offer(self, shard_id: int) -> ReferenceOffer:
        return ReferenceOffer(self.offer.digest, b"") if shard_id in self.holder_ids else self.offer

    def merge_deltas(self, schema: TableSchema, deltas: Iterable[tuple[int, bytes]]) -> tuple[bytes, "KeyReference"]:
        """Return the model file of the (shard id, delta) pairs that answer `get_offer`, and the next reference."""
        parts, samples, holder_ids = [], [], set(self.holder_ids)
        for shard_id, delta in deltas:
            header, points = decompress_message(delta, _CompactHeader)
            (holder_ids.add if header.reference_digest else holder_ids.discard)(shard_id)
            parts.append(header)
            samples.append(points)
        file = _merge_parts(schema, parts, samples, self.dictionaries or _list_no_values(schema))
        if self.remaining_use_count:
            return file, KeyReference(
                self.dictionaries, self.offer, frozenset(holder_ids), self.remaining_use_count - 1
            )
        return file, _create_reference(open_point_model(file))


def _list_no_values(schema: TableSchema) -> list[pa.Array]:
    return [pa.array([], value_type) for value_type in get_value_types(schema)]


def _create_reference(model: PointModel) -> KeyReference:
    """Values are in descending frequency, so that the hosts' row counts compress."""
    row_counts = np.split(model.totals[0], model.keys.family_starts[1:])[1:]
    dictionaries = [
        values.take(np.argsort(-counts, kind="stable")[:_MAX_REFERENCE_SIZE])
        for values, counts in zip(model.keys.dictionaries, row_counts, strict=False)
    ]
    content = compress_message(dictionaries)
    offer = ReferenceOffer(xxhash.xxh3_128_hexdigest(content), content)
    return KeyReference(dictionaries, offer, frozenset(), _MAX_REFERENCE_USE_COUNT)


def _merge_column(known_values: pa.Array, parts: Sequence[tuple[_CompactKeys, bool]]) -> _CompactKeys:
    """Return the values that have a row. Each part states whether its codes start with `known_values`."""
    dictionaries = [known_values, *(part.new_values for part, _ in parts)]
    values, (known_codes, *all_new_codes) = merge_dictionaries(known_values.type, dictionaries)
    row_counts, point_codes = np.zeros(len(values), np.int64), []
    for (part, uses_reference), new_codes in zip(parts, all_new_codes, strict=True):
        codes = np.concatenate([known_codes, new_codes]) if uses_reference else new_codes
        np.add.at(row_counts, codes[: len(part.row_counts)], part.row_counts)
        point_codes.append(codes.take(part.point_codes))
    is_present = row_counts > 0
    merged_codes = (is_present.cumsum() - 1).take(np.concatenate(point_codes))
    return _CompactKeys(values.filter(is_present), row_counts[is_present], merged_codes)


@np.errstate(over="ignore")
def _merge_parts(
    schema: TableSchema, parts: Sequence[_CompactHeader], samples: Sequence[Arrays], reference: list[pa.Array]
) -> bytes:
    columns = [
        _merge_column(known_values, [(part.columns[index], bool(part.reference_digest)) for part in parts])
        for index, known_values in enumerate(reference)
    ]
    keys = KeySet([column.new_values for column in columns], np.zeros((len(columns), 0), np.int32))
    point_keys = np.empty((len(columns), sum(len(sample["multiplicities"]) for sample in samples)), np.int32)
    for index, column in enumerate(columns):
        point_keys[index] = column.point_codes + keys.family_starts[index + 1]
    header, points = merge_points(schema, [*zip((part.header for part in parts), samples, strict=True)], point_keys)
    weights = WeightSet(header.summaries).weights
    totals = np.full((len(weights), keys.key_count), np.nan)
    totals[:, 0] = sum(WeightSet(part.header.summaries).select_rows(part.table_totals, weights) for part in parts)
    totals[0] = np.concatenate([totals[0, :1], *(column.row_counts for column in columns)])
    arrays = {"totals": totals, "combination_counts": np.zeros(0, np.int64)}
    return pack_arrays(header, keys.to_arrays() | points | arrays)
