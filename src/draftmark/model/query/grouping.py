"""Divides an aggregation into parts, each a conjunction on the keys of one family, and numbers their groups."""

import math
from dataclasses import dataclass, field
from itertools import product

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.cells.filters import compute_range_shares
from draftmark.model.cells.time_groups import TimeGroups, TimeSegments, cut_segments, locate_time_groups
from draftmark.model.format.model import Family, Model
from draftmark.model.query.selection import MAX_ENUMERATED_GROUP_COUNT, select_keys
from draftmark.model.regions import ALL_VALUES, Box, RangeSet, split_predicate
from draftmark.scan.predicates import collect_columns
from draftmark.sql.aggregation import ColumnKey, GroupKey, Predicate
from draftmark.sql.buckets import compute_bucket_edges


@dataclass
class Conjunction:
    pass_shares: dict[int, np.ndarray]  # Of each fine bin, by column index.
    lagged_columns: list[str]
    lag_mask: np.ndarray | None
    segments: TimeSegments
    time_groups: TimeGroups
    parts: list["Part"] = field(default_factory=list)


@dataclass
class Part:
    family: Family
    keys: np.ndarray
    pass_shares: dict[int, np.ndarray]  # Of the conditions that the keys do not resolve.
    group_ids: np.ndarray  # [key]: the codes of the grouped categories, as the digits of one number.


def refuse_query(reason: str) -> DraftmarkError:
    return DraftmarkError(ErrorCode.NEEDS_EXACT, f"{reason}; use mode 'exact'")


class Grouping:
    """Groups are [combination of categories, time group]."""

    def __init__(self, model: Model, keys: tuple[GroupKey, ...], predicate: Predicate) -> None:
        self._model, self._encoding, self._keys = model, model.structure.encoding, keys
        dictionaries, time_column = self._encoding.dictionaries, self._encoding.time_column
        self.sizes = {
            key.column: len(dictionaries[key.column])
            for key in keys
            if key == ColumnKey(key.column) and key.column in dictionaries
        }
        time_keys = [key for key in keys if key.column == time_column and not isinstance(key, ColumnKey)]
        if len(time_keys) > 1 or len(time_keys) + len(self.sizes) < len(keys):
            raise refuse_query("models group only by categories and by one function of the time column")
        self.id_count = math.prod(self.sizes.values())
        self.boxes = self.split_predicate(predicate)
        low, high = int(model.time_bins.minima[0]), int(model.time_bins.maxima[-1])
        self._edges, labels = np.array([low, high + 1]), np.zeros(1, np.int64)
        self._labels, self._bucket_groups = labels, labels
        if time_keys and self.boxes:
            ranges = np.concatenate([self._get_time_ranges(box) for box in self.boxes]).clip(low, high + 1)
            self._edges, labels = compute_bucket_edges(time_keys[0], ranges.min(), max(ranges.max() - 1, ranges.min()))
            self._labels, self._bucket_groups = np.unique(labels, return_inverse=True)
        self.time_group_count = len(self._labels)

    def split_predicate(self, predicate: Predicate) -> list[Box]:
        encoding = self._encoding
        for name in collect_columns(predicate) - {
            *encoding.column_indices,
            *encoding.lagged_columns,
            encoding.time_column,
        }:
            raise refuse_query(f'column "{name}" has too many values to be modelled')
        return split_predicate(predicate, encoding.dictionaries.get)

    def decode_keys(self, group_ids: np.ndarray, time_groups: np.ndarray) -> tuple[pa.Array, ...]:
        codes = dict(zip(self.sizes, np.unravel_index(group_ids, [*self.sizes.values(), 1]), strict=False))
        dictionaries = self._encoding.dictionaries
        return tuple(
            dictionaries[key.column].take(codes[key.column])
            if key.column in codes
            else pa.array(self._labels[time_groups])
            for key in self._keys
        )

    def plan_conjunction(self, box: Box) -> Conjunction:
        model, indices = self._model, self._encoding.column_indices
        masks = {name: values for name, values in box.items() if isinstance(values, np.ndarray)}
        pass_shares = {indices[name]: mask.astype(np.float32) for name, mask in masks.items()}
        lagged_columns, lag_mask = [name for name in box if name in self._encoding.lagged_columns], None
        for name, values in box.items():
            if name in lagged_columns:
                column = model.sample.columns[name]
                mask = np.logical_or.reduce([(column >= low) & (column < high) for low, high in values.ranges])
                lag_mask = mask if lag_mask is None else lag_mask & mask
            elif isinstance(values, RangeSet) and name in indices:
                pass_shares[indices[name]] = compute_range_shares(
                    model.fine_bins[indices[name]], np.array(values.ranges)
                )
        segments = cut_segments(self._get_time_ranges(box), self._edges, self._bucket_groups, self.time_group_count)
        conjunction = Conjunction(
            pass_shares,
            lagged_columns,
            lag_mask,
            segments,
            locate_time_groups(model, segments, lag_mask, lagged_columns),
        )
        sizes = {name: np.count_nonzero(masks[name]) if name in masks else size for name, size in self.sizes.items()}
        if (selection := select_keys(model, masks, sizes)) is None:
            raise refuse_query(f"the grouping has over {MAX_ENUMERATED_GROUP_COUNT} values that no key determines")
        family, keys, enumerated = selection.family, selection.keys, selection.enumerated_columns
        resolved = {indices[name] for name in masks if name in family.attributes}
        shares = {column: values for column, values in pass_shares.items() if column not in resolved}
        for values in product(
            *(np.flatnonzero(masks[name]) if name in masks else range(sizes[name]) for name in enumerated)
        ):
            codes, group_ids = dict(zip(enumerated, values, strict=True)), np.zeros(len(keys), np.int64)
            for name, size in self.sizes.items():
                group_ids = group_ids * size + (codes[name] if name in codes else family.get_codes(name, keys))
            indicators = {
                indices[name]: np.eye(1, self.sizes[name], code, np.float32)[0] for name, code in codes.items()
            }
            conjunction.parts.append(Part(family, keys, shares | indicators, group_ids))
        return conjunction

    def _get_time_ranges(self, box: Box) -> np.ndarray:
        return (
            np.array(box.get(self._encoding.time_column, ALL_VALUES).ranges).clip(-(2.0**62), 2.0**62).astype(np.int64)
        )
