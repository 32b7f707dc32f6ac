"""What the merger tells every host: the structure, the keys and their resolution, and predictions of the sums."""

from dataclasses import dataclass

import numpy as np

from draftmark.model.format.model import TOTALS, count_bytes
from draftmark.model.format.structure import Encoding, Structure
from draftmark.model.lookup import find_indices
from draftmark.model.training.binning import compute_ranks, learn_encoding
from draftmark.model.training.budget import FamilySizes, plan_tiers
from draftmark.model.training.predictions import KeyMoments, SlotPredictions, estimate_key_moments, fit_predictions
from draftmark.model.training.row_encoding import EncodedRows, encode_rows, read_times
from draftmark.model.training.summaries import Summary, encode_category
from draftmark.model.training.trees import count_density_bytes, learn_structure
from draftmark.schema import TableSchema

DEPENDENCE_SAMPLE_SIZE = 200_000

_STRUCTURE_SAMPLE_SIZE = 1_000_000
_MAX_RETAINED_SAMPLE_SIZE = 1_000_000
_DENSITY_SHARE = 0.2
_SAMPLE_SHARE = 0.22
_MAX_PAIR_LIST_SHARE = 0.15
_KEY_BYTES = 8
_MAX_OTHER_FAMILY_SIZE = 8192
_TABLE_PRIORITY, _PAIR_PRIORITY, _OTHER_CATEGORIES_PRIORITY = 3.0, 0.2, 2.0


@dataclass
class FamilyPlan:
    """Keys are in tiers of descending size, and within a tier in the order of their codes."""

    key_codes: dict[str, np.ndarray]
    attributes: dict[str, tuple[str, np.ndarray]]
    row_counts: np.ndarray
    slot_starts: np.ndarray
    sizes: FamilySizes
    tiers: np.ndarray | None = None
    key_moments: KeyMoments | None = None

    @property
    def reported_key_count(self) -> int:
        return int(self.tiers["key_count"] @ (self.tiers["bucket_counts"][:, TOTALS] > 0))

    def find_keys(self, encoding: Encoding, rows: EncodedRows) -> np.ndarray:
        """Return each row's key, or `reported_key_count` if hosts do not report it."""
        count, id_count = self.reported_key_count, 1
        key_ids, row_ids = np.zeros(count, np.int64), np.zeros(len(rows.time_bins), np.int64)
        for name, codes in self.key_codes.items():
            size = len(encoding.dictionaries[name])
            key_ids, id_count = key_ids * size + codes[:count], id_count * size
            row_ids = row_ids * size + rows.fine_bins[encoding.column_indices[name]]
        return find_indices(row_ids, key_ids, id_count)


@dataclass(frozen=True)
class Plan:
    structure: Structure
    families: list[FamilyPlan]
    predictions: SlotPredictions
    rounding_ratio: float
    retained_sample_size: int


def create_plan(
    schema: TableSchema, summary: Summary, budget_bytes: float, host_count: int, rounding_ratio: float
) -> Plan:
    rows = summary.sample[:DEPENDENCE_SAMPLE_SIZE]
    contexts = [(200 * compute_ranks(read_times(rows, schema.time_column))).astype(np.int32)]
    contexts += [encode_category(rows[name], summary.dictionaries[name]) for name in schema.group_columns]
    encoding = learn_encoding(schema, summary, contexts)
    sample = encode_rows(encoding, summary.sample[:_STRUCTURE_SAMPLE_SIZE])
    families = _list_families(schema, summary, encoding, budget_bytes)
    resolved = _find_attributes(summary, schema.group_columns[:2])
    is_filtered = np.array([column.name not in resolved for column in encoding.columns])
    structure = learn_structure(encoding, sample, contexts, is_filtered, _DENSITY_SHARE * budget_bytes)
    point_bytes = 8 * (1 + len(encoding.lagged_columns))
    point_bytes += sum(np.min_scalar_type(column.levels.edges[-1]).itemsize for column in encoding.columns)
    sample_size = min(int(_SAMPLE_SHARE * budget_bytes / point_bytes), len(summary.sample), _MAX_RETAINED_SAMPLE_SIZE)
    fixed_bytes = sample_size * point_bytes + _KEY_BYTES * sum(len(family.row_counts) for family in families)
    fixed_bytes += count_density_bytes(structure) + count_bytes(structure)
    fixed_bytes += 40 * sum(column.levels.edges[-1] for column in encoding.columns) + 100 * len(encoding.time_bounds)
    all_tiers = plan_tiers(structure, [family.sizes for family in families], budget_bytes - fixed_bytes, host_count)
    for family, tiers in zip(families, all_tiers, strict=True):
        family.tiers = tiers
        keys = family.find_keys(encoding, sample)
        family.key_moments = estimate_key_moments(keys, family.reported_key_count + 1, sample.weights)
    predictor = families[min(1, len(families) - 1)]
    key_means = predictor.key_moments.means[predictor.find_keys(encoding, sample)]
    return Plan(structure, families, fit_predictions(encoding, sample, key_means), rounding_ratio, sample_size)


def _list_families(schema: TableSchema, summary: Summary, encoding: Encoding, budget_bytes: float) -> list[FamilyPlan]:
    """List the whole table, each group column, the pairs of group columns that fit, and the other categories."""

    def create_category_family(name: str, priority: float) -> FamilyPlan:
        counts = summary.counts[name]
        return _create_family(summary, encoding, {name: np.arange(len(counts))}, counts, priority)

    families = [_create_family(summary, encoding, {}, np.array([summary.row_count]), _TABLE_PRIORITY)]
    families += [create_category_family(name, 1) for name in schema.group_columns]
    remaining_count = _MAX_PAIR_LIST_SHARE * budget_bytes / _KEY_BYTES
    for (a, b), (first, second, counts) in sorted(summary.pairs.items(), key=lambda item: item[1].size):
        if len(counts) <= remaining_count and summary.dependencies.keys().isdisjoint({(a, b), (b, a)}):
            families.append(_create_family(summary, encoding, {a: first, b: second}, counts, _PAIR_PRIORITY))
            remaining_count -= len(counts)
    others = [name for name, counts in summary.counts.items() if len(counts) <= _MAX_OTHER_FAMILY_SIZE]
    others = [name for name in others if name not in schema.group_columns]
    return families + [
        create_category_family(name, _OTHER_CATEGORIES_PRIORITY / max(len(others), 3)) for name in others
    ]


def _find_attributes(summary: Summary, key_columns: tuple[str, ...]) -> dict[str, tuple[str, np.ndarray]]:
    attributes = {b: (a, mapping) for (a, b), mapping in summary.dependencies.items() if a in key_columns}
    return attributes | {name: (name, np.empty(0, np.int32)) for name in key_columns}


def _create_family(
    summary: Summary, encoding: Encoding, codes: dict[str, np.ndarray], row_counts: np.ndarray, priority: float
) -> FamilyPlan:
    size_classes = -np.floor(2 * np.log2(row_counts)).astype(np.int16)
    order = np.argsort(size_classes, kind="stable")
    _, tier_indices, key_counts = np.unique(size_classes, return_inverse=True, return_counts=True)
    attributes = _find_attributes(summary, tuple(codes))
    bin_counts = np.array([column.levels.sizes * (column.name not in attributes) for column in encoding.columns])
    slot_starts = np.ascontiguousarray(np.pad(bin_counts.T.cumsum(1), ((0, 0), (1, 0))))
    return FamilyPlan(
        {name: values[order].astype(np.min_scalar_type(len(summary.counts[name]))) for name, values in codes.items()},
        attributes,
        row_counts[order].astype(np.float32),
        slot_starts,
        FamilySizes(key_counts, np.bincount(tier_indices, row_counts) / key_counts, slot_starts[:, -1], priority),
    )
