"""A mutable synopsis, to which other synopses are added in place."""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.model.fitting import kernels
from draftmark.model.fitting.columns import Dictionary, get_dtype, get_value_type, is_category
from draftmark.model.fitting.dictionary_limits import MAX_PAIR_COUNT, compact_dictionary, find_oversized_column
from draftmark.model.fitting.grids import MeasureMapping
from draftmark.model.fitting.plan import Resolution, SetPlan, get_resolution
from draftmark.model.fitting.sampling import concatenate_samples
from draftmark.model.fitting.sketches import SketchMerger
from draftmark.model.fitting.strata import SetBuilder
from draftmark.model.fitting.time_ranges import TimeRangeBuilder
from draftmark.model.synopsis.parts import NO_BINS, NULL_CODE, ColumnSummary, Moment, Sample, StratumSet, Synopsis
from draftmark.model.synopsis.structure import NULL_BIN, Structure


class SummaryBuilder:
    def __init__(self, edges: np.ndarray) -> None:
        self.edges = edges
        self._limits = np.finfo(np.float64) if edges.dtype == np.float64 else np.iinfo(np.int64)
        self.row_counts = np.zeros(len(edges) + 2, np.int64)
        self.minimums = np.full(len(edges) + 2, self._limits.max, edges.dtype)
        self.maximums = np.full(len(edges) + 2, self._limits.min, edges.dtype)
        self._scaled_extremes, self._min_magnitude = np.zeros(2), np.inf

    def add_summary(self, summary: ColumnSummary) -> None:
        """`summary` has the bins of `self`, or else `self` has only one bin for values."""
        bins = np.minimum(np.arange(len(summary.row_counts)), len(self.row_counts) - 1)
        np.add.at(self.row_counts, bins, summary.row_counts)
        used = 1 + np.flatnonzero(summary.row_counts[1:] > 0)
        np.minimum.at(self.minimums, bins[used], summary.minimums[used])
        np.maximum.at(self.maximums, bins[used], summary.maximums[used])
        self.widen_limits(summary.max_scaled_negative, summary.max_scaled_positive, summary.min_magnitude)

    def add_values(self, values: np.ndarray, bins: np.ndarray) -> None:
        kernels.summarize_values(values, bins, self.row_counts, self.minimums, self.maximums)

    def widen_limits(self, max_scaled_negative: float, max_scaled_positive: float, min_magnitude: float) -> None:
        self._scaled_extremes = np.maximum(self._scaled_extremes, (max_scaled_negative, max_scaled_positive))
        self._min_magnitude = min(self._min_magnitude, min_magnitude)

    def build_summary(self) -> ColumnSummary:
        has_values = (self.row_counts > 0) & (self.minimums <= self.maximums)
        minimums, maximums = np.where(has_values, self.minimums, 0), np.where(has_values, self.maximums, 0)
        limits = (*self._scaled_extremes.tolist(), self._min_magnitude)
        return ColumnSummary(self.row_counts.copy(), minimums, maximums, *limits)


class TimeSummaryBuilder(SummaryBuilder):
    """The time column has no NULL, and its bins follow the rows."""

    def __init__(self) -> None:
        super().__init__(np.zeros(0, np.int64))
        self._ranges = TimeRangeBuilder()

    def add_summary(self, summary: ColumnSummary) -> None:
        self._ranges.add_summary(summary)
        self.widen_limits(summary.max_scaled_negative, summary.max_scaled_positive, summary.min_magnitude)

    def add_values(self, values: np.ndarray, bins: np.ndarray) -> None:
        self._ranges.add_times(values)

    def build_summary(self) -> ColumnSummary:
        row_counts, minimums, maximums = self._ranges.build_bins()
        return replace(super().build_summary(), row_counts=row_counts, minimums=minimums, maximums=maximums)


class SynopsisBuilder:
    """Strata that `set_plans` list keep their order, and have at most the resolution that is planned for them."""

    def __init__(
        self,
        schema: TableSchema,
        structure: Structure,
        dictionaries: dict[str, pa.Array],
        moments: tuple[Moment, ...],
        set_plans: tuple[SetPlan, ...],
    ) -> None:
        self.schema, self.structure, self.moments = schema, structure, moments
        self.measures = tuple(moment.column for moment in moments if moment.kind == "sum")
        self.row_count, self.has_attained_extremes = 0, True
        self.sets = {plan.columns: SetBuilder(plan, structure, moments) for plan in set_plans}
        self.dictionaries: dict[str, Dictionary] = {}
        self.summaries: dict[str, SummaryBuilder] = {}
        self._sketches, self._unattained_sets = SketchMerger(), set[tuple[str, ...]]()
        self.edges = {column.column: column.edges for column in structure.columns}
        empty_columns = {}
        for column in schema.columns:
            name, value_type = column.name, get_value_type(column)
            if is_category(schema, column):
                self.dictionaries[name] = Dictionary(dictionaries.get(name, pa.nulls(1, value_type)))
            elif name == schema.time_column:
                self.summaries[name] = TimeSummaryBuilder()
            else:
                self.summaries[name] = SummaryBuilder(self.edges.get(name, np.zeros(0, get_dtype(column))))
            empty_columns[name] = pa.nulls(0, pa.int32() if name in self.dictionaries else value_type)
        self.samples = [Sample(0, empty_columns, np.zeros(0, np.uint8), np.zeros(0, np.uint8))]

    def add_synopsis(self, synopsis: Synopsis) -> None:
        """`synopsis` must have the structure, measures and stratum sets of `self`, except for columns that it lacks."""
        names = {column.name for column in synopsis.schema.columns}
        code_maps = {
            name: self.dictionaries[name].translate_codes(each) for name, each in synopsis.dictionaries.items()
        }
        projection = self._project_moments(synopsis, names)
        sets = {stratum_set.columns: stratum_set for stratum_set in synopsis.stratum_sets}
        for columns, builder in self.sets.items():
            stratum_set = sets[tuple(name for name in columns if name in names)]
            if synopsis.row_count and stratum_set.columns not in synopsis.attained_sets:
                self._unattained_sets.add(columns)
            self._add_set(builder, stratum_set, code_maps, len(synopsis.moments), projection)
        for name, summary in self.summaries.items():
            if name in names:
                summary.add_summary(synopsis.summaries[name])
            else:
                summary.row_counts[NULL_BIN] += synopsis.row_count
        self.samples.append(self._translate_sample(synopsis.sample, code_maps, names))
        self._sketches.add_synopsis(synopsis)
        self.row_count += synopsis.row_count
        self.has_attained_extremes &= synopsis.has_attained_extremes

    def _project_moments(self, synopsis: Synopsis, names: set[str]) -> MeasureMapping:
        moments = {Moment("nulls", name): 0 for name in self.measures if name not in names}
        moments |= {moment: index for index, moment in enumerate(synopsis.moments)}
        indices = np.array([moments.get(moment, -1) for moment in self.moments])
        return MeasureMapping(indices, np.maximum(indices[1 : 1 + len(self.measures)] - 1, -1))

    def _add_set(
        self,
        builder: SetBuilder,
        stratum_set: StratumSet,
        code_maps: dict[str, np.ndarray],
        moment_count: int,
        projection: MeasureMapping,
    ) -> None:
        for tier in stratum_set.tiers:
            codes = {name: code_maps[name][own] for name, own in zip(stratum_set.columns, tier.codes, strict=True)}
            null_codes = np.full(tier.codes.shape[1], NULL_CODE, np.int32)
            resolution = get_resolution(tier, moment_count)
            if not self.structure.columns:
                resolution = resolution.intersect(Resolution(1, 1, NO_BINS, True, True))
            builder.add_tier(tier, [codes.get(name, null_codes) for name in builder.columns], resolution, projection)

    def _translate_sample(self, sample: Sample, code_maps: dict[str, np.ndarray], names: set[str]) -> Sample:
        columns = dict(sample.columns)
        for name, empty in self.samples[0].columns.items():
            if name in code_maps and name in columns:
                columns[name] = pa.array(code_maps[name][columns[name].to_numpy()])
            elif name not in names:
                nulls = pa.nulls(len(sample.levels), empty.type)
                columns[name] = nulls.fill_null(NULL_CODE) if name in self.dictionaries else nulls
        return replace(sample, columns=columns)

    def build_synopsis(self) -> Synopsis:
        sample = concatenate_samples(self.samples)
        dictionaries = {name: dictionary.values for name, dictionary in self.dictionaries.items()}
        for name in dictionaries:
            if (name,) not in self.sets:
                dictionaries[name] = compact_dictionary(name, dictionaries[name], self.structure, sample.columns)
        sets = tuple(builder.build_set() for builder in self.sets.values())
        summaries = {name: summary.build_summary() for name, summary in self.summaries.items()}
        parts = self.structure, dictionaries, self.moments, sets, summaries, sample
        attained_sets = tuple(c for c in self.sets if self.has_attained_extremes and c not in self._unattained_sets)
        optional_parts = self.has_attained_extremes, self._sketches.build_sets(), attained_sets
        return Synopsis(self.schema, self.row_count, *parts, *optional_parts)

    def is_oversized(self) -> bool:
        """Return whether `limit_dictionaries` may change the result."""
        dictionaries = {name: dictionary.values for name, dictionary in self.dictionaries.items()}
        name = find_oversized_column(self.schema, dictionaries, self.sets, self.samples[-1].columns)
        return name is not None or any(len(c) == 2 and s.count_strata() > MAX_PAIR_COUNT for c, s in self.sets.items())
