"""The sampling level and the grid size of one model file. They never depend on a sample's random draw."""

import math

import msgspec
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.model.fitting import policy
from draftmark.model.fitting.coarsening import coarsen_grids, thin_sample
from draftmark.model.fitting.dictionary_limits import limit_dictionaries
from draftmark.model.fitting.grid_limits import MAX_GRID_VALUE_COUNT
from draftmark.model.fitting.messages import SharedPlan
from draftmark.model.fitting.sampling import choose_level, compute_expected_count
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.size_limits import SampleExcess, limit_sample
from draftmark.model.synopsis.parts import Synopsis

# A merger holds about three decoded copies of a file, with up to 8 bytes a value.
MAX_SAMPLE_VALUE_COUNT = 32_000_000
# A file may have this share of a limited table's grid values, since small files are added, and share their buckets.
_MIN_GRID_SHARE = 1 / 12
_LIMITED_EXCESS = SampleExcess(2.0)  # Of a file whose sampling rate follows the model budget or a merger's memory.


class FileLimits(msgspec.Struct, frozen=True):
    level: int
    value_count: float  # Of the grids, beyond one entry a stratum.
    max_excess: SampleExcess = SampleExcess()
    planned_sample_count: float = math.inf  # At `level`.

    @property
    def max_sample_count(self) -> float:
        return self.max_excess.factor * self.planned_sample_count + self.max_excess.row_count


def scale_settings(
    schema: TableSchema, row_count: int, max_bytes: int | None, settings: FittingSettings
) -> FittingSettings:
    """Return `settings` with shares of the raw bytes under which the files of `row_count` rows take `max_bytes`."""
    full_bytes = settings.file_share * schema.raw_row_bytes * row_count
    if max_bytes is None or max_bytes >= full_bytes:
        return settings
    scale = max(max_bytes, 1) / full_bytes
    names = "file_share", "grid_share", "lossless_file_share"
    return replace(settings, **{name: scale * getattr(settings, name) for name in names})


def _count_sampled_columns(schema: TableSchema, shared: SharedPlan) -> int:
    return max(len(schema.columns) - len(shared.plan.omitted_columns), 1)


def choose_file_limits(
    schema: TableSchema,
    shared: SharedPlan,
    row_count: int,
    table_row_count: int,
    max_bytes: int | None,
    settings: FittingSettings,
) -> FileLimits:
    """Return the limits of a file with `row_count` rows. `max_bytes` is the limit of all files of the table."""
    table_row_count = max(table_row_count, row_count)
    scaled = scale_settings(schema, table_row_count, max_bytes, settings)
    max_rate = MAX_SAMPLE_VALUE_COUNT / (_count_sampled_columns(schema, shared) * max(row_count, 1))
    level = max(
        policy.choose_sample_level(schema, shared, table_row_count, scaled),
        choose_level(shared.plan.size_function.code_shares, max_rate),
    )
    budget = policy.choose_settled_budget(schema, max(row_count, int(_MIN_GRID_SHARE * table_row_count)), scaled)
    value_count = math.inf if scaled is settings else budget.value_count
    rate = compute_expected_count(shared.plan.size_function.code_shares, level)
    max_excess = SampleExcess() if scaled is settings and 2 * rate < max_rate else _LIMITED_EXCESS
    return FileLimits(level, min(value_count, MAX_GRID_VALUE_COUNT), max_excess, rate * row_count)


def compute_max_row_count(
    schema: TableSchema, shared: SharedPlan, table_row_count: int, settings: FittingSettings
) -> int:
    """Return the most rows of a file that has the table's sampling rate."""
    level = policy.choose_sample_level(schema, shared, table_row_count, settings)
    rate = compute_expected_count(shared.plan.size_function.code_shares, level)
    return int(MAX_SAMPLE_VALUE_COUNT / (_count_sampled_columns(schema, shared) * rate))


def count_reducible_values(synopsis: Synopsis) -> int:
    """Return the values of the grids beyond one entry a stratum."""
    tiers = (tier for stratum_set in synopsis.stratum_sets for tier in stratum_set.tiers)
    return sum(tier.totals.values[1:].size + (tier.bins.values.size if tier.bins else 0) for tier in tiers)


def reduce_synopsis(synopsis: Synopsis, limits: FileLimits, settings: FittingSettings) -> Synopsis:
    """Apply only the level and the value count of `limits`."""
    return reduce_grids(thin_sample(synopsis, limits.level), limits, settings)


def reduce_sample(synopsis: Synopsis, limits: FileLimits, seed: int) -> Synopsis:
    """`seed` must differ between all files, except between copies of one."""
    return limit_dictionaries(limit_sample(thin_sample(synopsis, limits.level), limits.max_sample_count, seed))


def reduce_grids(synopsis: Synopsis, limits: FileLimits, settings: FittingSettings) -> Synopsis:
    is_large = count_reducible_values(synopsis) > limits.value_count
    return coarsen_grids(synopsis, limits.value_count, settings) if is_large else synopsis
