"""What the merger tells every host: the structure, the keys and their resolution, and predictions of the sums."""

from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np

from draftmark.model.format.model import TOTALS, ExactValues
from draftmark.model.format.structure import Encoding, Structure
from draftmark.model.key_tables import find_keys
from draftmark.model.training.budget import FamilySizes
from draftmark.model.training.predictions import KeyMoments, SlotPredictions
from draftmark.model.training.rollups import RollupPlan
from draftmark.model.training.row_encoding import BinnedRows, EncodedRows

MAX_FLOAT32_COUNT = 2**24


@dataclass(frozen=True)
class FamilyKeys:
    """Keys are in tiers of descending size, and within a tier in the order of their codes."""

    key_codes: dict[str, np.ndarray]
    attributes: dict[str, tuple[str, np.ndarray]]
    row_counts: np.ndarray  # From the summaries, so with the outliers.
    slot_starts: np.ndarray
    sizes: FamilySizes

    def find_keys(self, encoding: Encoding, rows: BinnedRows, key_count: int) -> np.ndarray:
        """Return each row's key, or `key_count` if it is not among the first `key_count`."""
        codes = {name: rows.fine_bins[encoding.column_indices[name]] for name in self.key_codes}
        return self.look_up_codes(encoding, codes, key_count) if codes else np.zeros(len(rows.time_bins), np.int32)

    def locate_keys(self, encoding: Encoding, other: "FamilyKeys") -> np.ndarray:
        """Return the index of each key of `other`, or the number of keys if it is absent."""
        if not self.key_codes:
            return np.zeros(1, np.int32)
        codes = {name: values.astype(np.int64) for name, values in other.key_codes.items()}
        return self.look_up_codes(encoding, codes, len(self.row_counts))

    def look_up_codes(self, encoding: Encoding, row_codes: Mapping[str, np.ndarray], key_count: int) -> np.ndarray:
        """Like `find_keys`, for rows with the given codes in the one or two key columns."""
        return find_keys(encoding.dictionaries, self.key_codes, row_codes, key_count)


@dataclass(frozen=True)
class FamilyPlan(FamilyKeys):
    tiers: np.ndarray
    planned_bucket_counts: np.ndarray  # [tier, grid]: once the window has its expected growth.
    key_moments: KeyMoments
    exact_key_count: int  # The first keys, whose totals hosts report without rounding.
    large_key_count: int  # The first keys, which include all whose row counts are inexact as float32.

    @property
    def reported_key_count(self) -> int:
        return count_reported_keys(self.tiers)

    @property
    def host_key_count(self) -> int:
        """The first keys, which are all that hosts need to know."""
        return max(self.reported_key_count, self.exact_key_count)


@dataclass(frozen=True)
class Plan:
    structure: Structure
    families: list[FamilyPlan]
    predictions: SlotPredictions
    rounding_ratio: float
    outlier_limits: dict[str, float]
    partition_count: int
    rollups: RollupPlan

    def strip_for_hosts(self) -> "Plan":
        """Return the plan without the parts that only the merger reads."""
        families = []
        for family in self.families:
            key_count = family.host_key_count
            key_codes = {name: codes[:key_count].astype(np.int32) for name, codes in family.key_codes.items()}
            families.append(replace(family, key_codes=key_codes, attributes={}, row_counts=np.empty(0)))
        return replace(self, families=families)


@dataclass(frozen=True)
class TrainingSample:
    """The sample that the merger keeps between the rounds, in random order."""

    rows: EncodedRows
    times: np.ndarray
    exact_values: dict[str, ExactValues]  # Of at least the retained rows.
    retained_size: int  # The model stores this prefix.


def count_reported_keys(tiers: np.ndarray) -> int:
    return int(tiers["key_count"] @ (tiers["bucket_counts"][:, TOTALS] > 0))
