"""The error of dividing an incident between the two sides of a filter, where no sum shows whose it is.

The table's totals show when it happened. Its SERIES show which coarse bins hold it, and the totals of a category's keys
how much each value can hold. An estimate divides the rest in proportion, although one side may hold all of it.
"""

import math

import numpy as np

from draftmark.model.cells.filters import WORST_CASE_DEVIATION
from draftmark.model.cells.groups import SUM_AGGREGATE
from draftmark.model.cells.parts import Part
from draftmark.model.cells.time_groups import TimeGroups
from draftmark.model.format.model import SERIES, SQUARE, TOTALS, VALID
from draftmark.model.incidents import INCIDENT_DEVIATION_COUNT, MIN_BUCKET_COUNT, Incidents, read_bucket_totals
from draftmark.model.shared_bins import find_value_family, read_key_totals
from draftmark.model.simd.lanes import TINY
from draftmark.model.window_model import WindowModel
from draftmark.query_budget import check_budget

_NOISE_DEVIATION_COUNT = 2
_MAX_TESTED_KEY_COUNT = 8  # A query on so few keys may be aimed at an incident that the table's noise hides.
_MAX_TIME_GROUP_COUNT = 256  # In one array with all buckets of a level.


def average_shares(bins: np.ndarray, counts: np.ndarray, shares: np.ndarray) -> np.ndarray:
    """Return the passing share of each bin, from the `bins`, row `counts` and passing `shares` of the fine bins."""
    return np.bincount(bins, counts * shares.astype(np.float64)) / np.bincount(bins, counts).clip(1)


def _sum_excesses(incidents: Incidents, time_groups: TimeGroups, pass_rate: float) -> np.ndarray:
    """Return [time group]: the most excess that a filter with `pass_rate` can misplace.

    The passing rows may hold the whole excess of a cut bucket, or none of the share that an estimate gives them.
    """
    starts = time_groups.starts[incidents.level]
    entries = slice(starts[0], starts[-1])
    weights = np.maximum(time_groups.shares[entries], 1 - pass_rate)
    excesses = incidents.excesses.take(time_groups.buckets[entries]) * weights
    return np.bincount(np.arange(len(starts) - 1).repeat(np.diff(starts)), excesses, len(starts) - 1)


def _list_shares(model: WindowModel, time_groups: TimeGroups, level: int, indices: np.ndarray) -> np.ndarray:
    """Return [position in `indices`, bucket of `level`]: the shares that these time groups select."""
    shares = np.zeros((len(indices), model.mixture.structure.encoding.time_levels.sizes[level]))
    for row, index in zip(shares, indices.tolist(), strict=True):
        entries = slice(*time_groups.starts[level, index : index + 2])
        row[time_groups.buckets[entries]] = time_groups.shares[entries]
    return shares


def _drop_noise(values: np.ndarray, deviations: np.ndarray, deviation_count: float) -> np.ndarray:
    return values * (values > deviation_count * deviations)


class _FilterSplit:
    """How the incidents of the measure `name` divide at the filter on `column`. `shares` are those of its fine bins.

    `excesses` [incident] are from `_sum_excesses`, and `is_touched` [incident, bucket] marks the table's SERIES.
    """

    def __init__(
        self,
        model: WindowModel,
        name: str,
        column: int,
        shares: np.ndarray,
        excesses: np.ndarray,
        is_touched: np.ndarray,
    ) -> None:
        self._model, self._name, self._column, self._fine_shares = model, name, column, shares
        encoding, self._incidents = model.mixture.structure.encoding, model.get_incidents(name)
        self._levels, self._weights = encoding.columns[column].levels, list(encoding.measure_weights[name][VALID:])
        self._level = model.mixture.families[0].marginals.tiers["bin_levels"].item(0, SERIES)
        self._level_shares: dict[int, np.ndarray] = {}
        self._shares, series = self._compute_shares(self._level), self._read_series()
        (counts, sums), (other_counts, other_sums) = is_touched @ series, ~is_touched @ series
        table_mean = series[1].sum() / (series[0].sum() + TINY)
        expected = counts * np.where(other_counts >= 1, other_sums / (other_counts + TINY), table_mean)
        # A change that all bins share, as an offset or as a factor, is no error. Both are [basis, incident, bin].
        bases = np.array([counts, np.abs(expected)])
        bases /= bases.sum(2, keepdims=True) + TINY
        self._changes = sums - expected - bases * (sums - expected).sum(1, keepdims=True)
        variances, other_shares = self._incidents.deviation**2 * counts, (1 - bases).clip(1e-6)
        self._noises = np.sqrt((variances * (self._shares - (bases[0] @ self._shares)[:, None]) ** 2).sum(1))
        own_changes, noises = (
            np.sign(excesses)[:, None] * self._changes / other_shares,
            np.sqrt(variances / other_shares),
        )
        if (limits := self._limit_excesses(series.sum(1))) is None:
            own_changes = _drop_noise(own_changes, noises, _NOISE_DEVIATION_COUNT)
        else:
            own_changes = (own_changes + _NOISE_DEVIATION_COUNT * noises).clip(0, limits)
        is_cut = (self._shares > 0) & (self._shares < 1)
        self._cut_errors = own_changes @ (is_cut * np.maximum(self._shares, 1 - self._shares))

    def bound_errors(self, level: int | None, time_shares: np.ndarray) -> np.ndarray:
        """Return [incident]: the sum that all keys misplace, if they have sums in the bins of `level`, or none.

        `time_shares` are the selected shares of the time buckets of those sums.
        """
        resolved = np.zeros(1)
        if level is not None:
            level = min(level, self._level)
            parents = self._levels.map_fine_bins(level).take(self._levels.get_edges(self._level)[:-1])
            resolved = self._changes @ self._compute_shares(level).take(parents)
        errors = np.abs(self._changes @ self._shares - resolved) + (1 - time_shares) * np.abs(resolved)
        return (_drop_noise(errors, self._noises, _NOISE_DEVIATION_COUNT) + self._cut_errors).min(0)

    def _compute_shares(self, level: int) -> np.ndarray:
        if level not in self._level_shares:
            bins, counts = self._levels.map_fine_bins(level), self._model.mixture.fine_bins[self._column].counts
            self._level_shares[level] = average_shares(bins, counts, self._fine_shares)
        return self._level_shares[level]

    def _read_series(self) -> np.ndarray:
        """Return the table's [(values, sum), bucket, coarse bin]."""
        table = self._model.mixture.families[0].marginals
        tier, slots = table.tiers[0], slice(*table.slot_starts[self._level, self._column : self._column + 2])
        shape = tier["weight_counts"][SERIES], tier["slot_counts"][SERIES], tier["bucket_counts"][SERIES]
        grid = table.slot_sums.view(np.float16)[tier["offsets"][SERIES] :][: np.prod(shape)].reshape(shape)
        scales = table.scales[0, self._weights, None, None].astype(np.float64)
        return (grid[self._weights, slots] * scales).transpose(0, 2, 1)

    def _limit_excesses(self, bin_totals: np.ndarray) -> np.ndarray | None:
        """Return [coarse bin]: how much the values on its smaller side can hold, or None if they are no category's.

        A value holds at most its excess over all time, or without totals, the most extreme value in each row.
        """
        mixture, bins = self._model.mixture, self._levels.map_fine_bins(self._level)
        if (column := mixture.structure.encoding.columns[self._column]).dictionary is None:
            return None
        codes, excesses = np.arange(len(bins)), mixture.fine_bins[self._column].counts * self._incidents.max_distance
        if family := find_value_family(mixture, column.name):
            counts, sums = read_key_totals(family, self._weights)
            codes = family.get_codes(column.name, np.arange(len(counts)))
            excesses = np.abs(sums - counts * (bin_totals[1] / (bin_totals[0] + TINY)).take(bins.take(codes)))
            excesses = _drop_noise(excesses, self._incidents.deviation * np.sqrt(counts), _NOISE_DEVIATION_COUNT)
            excesses = np.where(np.isnan(sums), family.marginals.row_counts * self._incidents.max_distance, excesses)
        is_smaller_side = (self._fine_shares > 0) != (self._shares.take(bins) > 0.5)
        return np.bincount(bins.take(codes), excesses * is_smaller_side.take(codes), len(self._shares))


class IncidentErrors:
    """The incidents of the measure `name` in the cells of `part`, whose groups have the measure's unit as `scale`.

    `pass_shares` has the filters of `part` by column.
    """

    def __init__(
        self, model: WindowModel, part: Part, name: str, scale: float, pass_shares: dict[int, np.ndarray]
    ) -> None:
        self._model, self._part, self._name, self._scale, self._pass_shares = model, part, name, scale, pass_shares
        self._marginals, self._grid = model.mixture.families[part.family].marginals, model.mixture.time_grid
        self._rates = {
            column: model.mixture.fine_bins[column].counts @ shares / self._grid.row_counts[0]
            for column, shares in pass_shares.items()
        }
        self._pass_rate, self._incidents = math.prod(self._rates.values()), model.get_incidents(name)
        min_rate, tiers = min(self._rates.values(), default=1.0), self._marginals.tiers
        self.excesses = _sum_excesses(self._incidents, part.time_groups, min_rate)
        self._key_excesses: dict[int, np.ndarray] = {}
        if part.family and len(part.keys) + part.other_key_count <= _MAX_TESTED_KEY_COUNT:
            bucket_counts = tiers["bucket_counts"][tiers["first_key"].searchsorted(part.keys, "right") - 1, TOTALS]
            for key in part.keys[bucket_counts >= MIN_BUCKET_COUNT].tolist():
                own = _sum_excesses(model.get_incidents(name, part.family, key), part.time_groups, min_rate)
                self.excesses = np.where(own, np.sign(own) * np.maximum(abs(own), abs(self.excesses)), self.excesses)
                self._key_excesses[key] = np.abs(own)

    def add_squares(self, cells: np.ndarray) -> None:
        """Add the squares of the incidents' values to the GROUP array `cells` [time group], which has nearly all keys.

        An incident may be a few extreme values, so a sample that lacks them does not refute the totals.
        """
        squares = self._pass_rate * np.abs(self.excesses) * self._incidents.max_distance * self._scale**2
        cells["sums"][:, SQUARE] += squares * (cells["sums"][:, VALID] > 0)

    def add_biases(self, table_groups: TimeGroups, constant: float, groups: np.ndarray) -> None:
        """`table_groups` are the time groups with the levels of the table's family."""
        mixture, all_indices = self._model.mixture, self.excesses.nonzero()[0]
        # The counts of the measure's own bins locate its incidents.
        columns = self._pass_shares.keys() - {mixture.structure.encoding.column_indices[self._name]}
        level = mixture.families[0].marginals.tiers["time_levels"].item(0, SERIES)
        for first in range(0, len(all_indices) if columns else 0, _MAX_TIME_GROUP_COUNT):
            check_budget()
            indices = all_indices[first : first + _MAX_TIME_GROUP_COUNT]
            arguments = self.excesses[indices], _list_shares(self._model, table_groups, level, indices) > 0
            splits = {
                column: _FilterSplit(self._model, self._name, column, self._pass_shares[column], *arguments)
                for column in columns
            }
            biases = constant * WORST_CASE_DEVIATION * self._scale * self._divide_errors(splits, indices, len(groups))
            groups["biases"][:, indices, SUM_AGGREGATE:] += biases[..., None]

    def _divide_errors(self, splits: dict[int, _FilterSplit], indices: np.ndarray, group_count: int) -> np.ndarray:
        """Return [group, position in `indices`]. A key has its rows' share of the error, or its own excess."""
        part, results, max_errors = self._part, np.zeros((group_count, len(indices))), np.zeros(len(indices))
        tiers, level_errors = self._marginals.tiers, dict[tuple[int, int] | None, np.ndarray]()
        has_sums = (tiers["bucket_counts"][:, SERIES] > 0) & (tiers["weight_counts"][:, SERIES] > 1)
        starts, stops = part.keys.searchsorted([tiers["first_key"], tiers["first_key"] + tiers["key_count"]])
        for index in np.flatnonzero(starts < stops).tolist():
            tier, positions = tiers[index], slice(starts[index], stops[index])
            levels = (tier["bin_levels"][SERIES], tier["time_levels"][SERIES]) if has_sums[index] else None
            if levels not in level_errors:
                level_errors[levels] = self._bound_errors(splits, levels, indices)
            if (errors := level_errors[levels]).any():
                keys, key_groups = part.keys[positions], part.key_groups[positions]
                shares = self._marginals.row_counts.take(keys) / self._grid.row_counts[0]
                results += np.outer(np.bincount(key_groups, shares, group_count), errors)
                if tier["bucket_counts"][TOTALS] > 1:
                    own_errors = np.minimum(self._measure_key_excesses(tier, keys, indices), errors)
                    np.add.at(results, key_groups, (own_errors - np.outer(shares, errors)).clip(0))
                max_errors = np.maximum(max_errors, errors)
        return np.minimum(results, max_errors)

    def _bound_errors(
        self, splits: dict[int, _FilterSplit], levels: tuple[int, int] | None, indices: np.ndarray
    ) -> np.ndarray:
        """Return the sums that the table would misplace in the time groups `indices`.

        `levels` are those of the bins and time buckets in which the keys have sums, or None without such sums.
        """
        bin_level, time_shares, errors = None, np.zeros(1), np.zeros(len(indices))
        if levels:
            bin_level, level = levels
            shares = _list_shares(self._model, self._part.time_groups, level, indices)
            row_counts = self._grid.row_counts[self._grid.starts[level] : self._grid.starts[level + 1]]
            time_shares = shares @ row_counts / ((shares > 0) @ row_counts)
        for column, split in splits.items():
            own_errors = np.minimum(split.bound_errors(bin_level, time_shares), np.abs(self.excesses[indices]))
            errors += self._pass_rate / self._rates[column] * own_errors
        return errors

    def _measure_key_excesses(self, tier: np.void, keys: np.ndarray, indices: np.ndarray) -> np.ndarray:
        """Return [position in `keys`, position in `indices`]: the significant excess of the touched buckets' sums."""
        weights = self._model.mixture.structure.encoding.measure_weights[self._name][VALID:]
        counts, sums = read_bucket_totals(self._marginals, tier)[np.ix_(weights, keys - tier["first_key"])]
        is_touched = _list_shares(self._model, self._part.time_groups, tier["time_levels"][TOTALS], indices).T > 0
        means = sums.sum(1, np.float64) / (counts.sum(1, np.float64) + TINY)
        excesses = (sums - counts * means[:, None]) @ is_touched * np.sign(self.excesses[indices])
        noises = self._incidents.deviation * np.sqrt(counts @ is_touched)
        excesses = _drop_noise(excesses, noises, INCIDENT_DEVIATION_COUNT)
        for key, own in self._key_excesses.items():
            excesses[keys == key] = np.maximum(excesses[keys == key], own[indices])
        return excesses
