"""A trained model: the mixture of a window's rows, and its outliers as exact points."""

import copy
from dataclasses import replace
from functools import cached_property

import numpy as np
import pyarrow as pa

from draftmark.model.base_model import Model, ModelHeader
from draftmark.model.clustering import PERIOD_COUNT, is_clustered
from draftmark.model.container import unpack_arrays
from draftmark.model.format.bins import FineBins
from draftmark.model.format.model import Model as Mixture
from draftmark.model.format.model import Sample, count_bytes
from draftmark.model.format.packed_mixture import PackedMixture, pack_mixture
from draftmark.model.format.rollups import Rollups
from draftmark.model.incidents import Incidents, find_incidents
from draftmark.model.integer_values import convert_to_floats
from draftmark.model.key_tables import KeyTable, find_keys
from draftmark.model.keys import KeySet
from draftmark.model.pair_totals import PairTotals
from draftmark.model.point_model import open_point_model
from draftmark.model.shared_bins import SharedBins, measure_shared_bins
from draftmark.model.simd.bits import WORD_BITS

_THINNING_STRIDE, _MIN_THINNED_ROW_COUNT = 8, 15_000


def _thin_sample(sample: Sample) -> Sample:
    columns = {name: values[::_THINNING_STRIDE].copy() for name, values in sample.columns.items()}
    times, bin_starts = (
        sample.times[::_THINNING_STRIDE].copy(),
        (sample.bin_starts + _THINNING_STRIDE - 1) // _THINNING_STRIDE,
    )
    for values in (times, bin_starts, *columns.values()):
        values.flags.writeable = False  # Kernels are compiled for the arrays of model files.
    exact_values = {
        name: each._replace(offsets=each.offsets[::_THINNING_STRIDE].copy())
        for name, each in sample.exact_values.items()
    }
    return Sample(sample.rate * len(times) / len(sample.times), times, bin_starts, columns, exact_values)


class WindowHeader(ModelHeader, tag="mixture"):
    """`row_count` includes the outliers; `summaries` and `mixture` do not."""

    mixture: Mixture
    outliers: np.ndarray | None  # The file of a point model.
    rollups: Rollups | None = None


class WindowModel(Model):
    """`keys` has the mixture's dictionaries of the group columns, and no combinations."""

    def __init__(self, header: WindowHeader, size_bytes: int) -> None:
        dictionaries = [header.mixture.structure.encoding.dictionaries[name] for name in header.schema.group_columns]
        super().__init__(header, KeySet(dictionaries, np.zeros((len(dictionaries), 0), np.int32)), size_bytes)
        self.mixture, self.rollups = header.mixture, header.rollups or Rollups(None, {})
        self.outliers = None if header.outliers is None else open_point_model(header.outliers)
        self.point_bytes = count_bytes([header.mixture.sample, header.outliers])
        self.full_sample = header.mixture.sample  # Thinned copies keep it.
        self._key_masks: dict[tuple[int, int], np.ndarray] = {}
        self._sampled_keys: dict[tuple[int, int], np.ndarray] = {}
        self._clusterings: dict[tuple[str, str | None], bool] = {}
        self._shared_bins: dict[str, SharedBins | None] = {}
        self._pair_totals: dict[int, PairTotals] = {}
        self._incidents: dict[tuple[str, int, int], Incidents] = {}

    def get_incidents(self, name: str, family: int = 0, key: int = 0) -> Incidents:
        if (name, family, key) not in self._incidents:
            self._incidents[name, family, key] = find_incidents(self.mixture, name, family, key)
        return self._incidents[name, family, key]

    def get_pair_totals(self, family: int) -> PairTotals:
        if family not in self._pair_totals:
            self._pair_totals[family] = PairTotals(self.mixture, family)
        return self._pair_totals[family]

    def has_clusters(self, name: str, other: str | None) -> bool:
        """Return whether the values of the column `name` cluster in those of `other`, or for None in time."""
        if (name, other) not in self._clusterings:
            values = self.full_sample.columns[name]
            periods = np.arange(len(values)) * PERIOD_COUNT // max(len(values), 1)
            labels = self.full_sample.columns[other] if other else periods
            self._clusterings[name, other] = is_clustered(values, labels)
        return self._clusterings[name, other]

    def get_shared_bins(self, name: str) -> SharedBins | None:
        if name not in self._shared_bins:
            self._shared_bins[name] = measure_shared_bins(self.mixture, name)
        return self._shared_bins[name]

    @cached_property
    def dictionaries(self) -> dict[str, pa.Array]:
        return self.mixture.structure.encoding.dictionaries

    @cached_property
    def packed_mixture(self) -> PackedMixture:
        return pack_mixture(self.mixture)

    @cached_property
    def thinned_models(self) -> list["WindowModel"]:
        """Copies of this model, each with an eighth of the previous one's sample. They share all other arrays."""
        models, mixture = [], self.mixture
        while len(mixture.sample.times) >= _THINNING_STRIDE * _MIN_THINNED_ROW_COUNT:
            model, mixture = copy.copy(self), replace(mixture, sample=_thin_sample(mixture.sample))
            model.mixture, model.packed_mixture, model.thinned_models = mixture, pack_mixture(mixture), []
            model._key_masks, model._sampled_keys = {}, {}
            models.append(model)
        return models

    def find_sampled_keys(self, family: int, key_count: int) -> np.ndarray:
        """Return each sampled row's key in `family` as uint16, or `key_count` for the keys from that one on."""
        if (family, key_count) not in self._sampled_keys:
            codes = self.key_tables[family].key_codes
            keys = find_keys(self.dictionaries, codes, self.mixture.sample.columns, key_count)
            self._sampled_keys[family, key_count] = keys.astype(np.uint16)
        return self._sampled_keys[family, key_count]

    def mark_sampled_keys(self, family: int, start: int, stop: int) -> np.ndarray:
        """Return a bit for each sampled row, in uint64 words: whether its key in `family` is in [`start`, `stop`)."""
        return self._mark_first_keys(family, stop) & ~self._mark_first_keys(family, start)

    def _mark_first_keys(self, family: int, key_count: int) -> np.ndarray:
        if (family, key_count) not in self._key_masks:
            sample, table = self.mixture.sample, self.key_tables[family]
            is_marked = np.ones(len(sample.times) // WORD_BITS * WORD_BITS + WORD_BITS, np.bool_)
            if key_count < len(table.row_counts):
                keys = find_keys(self.dictionaries, table.key_codes, sample.columns, key_count)
                is_marked[: len(keys)] = keys < key_count
            self._key_masks[family, key_count] = np.packbits(is_marked, bitorder="little").view(np.uint64)
        return self._key_masks[family, key_count]

    @cached_property
    def key_tables(self) -> list[KeyTable]:
        return [KeyTable(each.key_codes, each.marginals.row_counts, each.attributes) for each in self.mixture.families]

    @cached_property
    def column_families(self) -> dict[str, int]:
        """The index of the family whose keys are the values of each column."""
        families = enumerate(self.mixture.families)
        return {name: index for index, each in families for name in each.key_codes if len(each.key_codes) == 1}

    @cached_property
    def number_bins(self) -> dict[str, FineBins]:
        """The fine bins of each encoded column that is no category, with the float64 extremes that queries compare."""
        return {
            column.name: bins._replace(minima=convert_to_floats(bins.minima), maxima=convert_to_floats(bins.maxima))
            for column, bins in zip(self.mixture.structure.encoding.columns, self.mixture.fine_bins, strict=True)
            if column.dictionary is None
        }

    def describe_contents(self) -> str:
        mixture = self.mixture
        component_count = sum(len(density.split_nodes) + 1 for density in mixture.densities)
        key_count = sum(len(family.marginals.row_counts) for family in mixture.families)
        return (
            f"{component_count:,} mixture components, marginals of {key_count:,} keys, "
            f"{len(mixture.sample.times):,} sampled points "
            f"and {self.outliers.row_count if self.outliers else 0:,} outliers as points"
        )


def open_window_model(buffer: bytes | memoryview) -> WindowModel:
    return WindowModel(unpack_arrays(buffer, WindowHeader)[0], len(buffer))
