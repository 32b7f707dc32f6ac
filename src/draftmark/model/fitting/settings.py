"""The parameters of fitting. They affect size, speed and interval width, but not coverage."""

import msgspec


class FittingSettings(msgspec.Struct, frozen=True):
    """journal/synopsis-fitting.md and journal/synopsis-estimate.md have the measurements behind the defaults."""

    pilot_row_count: int = 200_000
    max_measure_count: int = 32
    max_binned_column_count: int = 48
    max_category_set_count: int = 48  # Of columns other than group columns.
    max_category_value_count: int = 65_536
    max_binned_value_count: int = 1000  # A category with more values gets no bins.
    max_pair_count: int = 500_000
    learned_sets: tuple[tuple[str, ...], ...] = ()  # The columns of each `LearnedSet` of one table.

    # Shares of the raw bytes.
    file_share: float = 0.0385  # A settled file also has one entry for each stratum, which this does not count.
    grid_share: float = 0.004  # The part of `file_share` for grids. Decoded, they take about 5% of the raw bytes.
    report_share: float = 0.03  # The window reports of all reporters, beyond one entry for each stratum.
    file_value_bytes: float = 0.64  # The expected size of one moment of one entry.
    report_value_bytes: float = 0.2
    max_value_count: int = 280_000_000  # The moments of all entries of one plan.

    exact_row_count: int = 8192  # A sample may always have this many rows.
    small_table_sample_count: int = 3_000_000
    large_table_sample_rate: float = 0.029  # Rows that outgrow their plan's pilot sample raise it by a few percent.
    size_weight: float = 2.0  # 0 gives all rows the same inclusion probability.

    # A stratum's resolution is proportional to weight * row_count ** resolution_exponent.
    resolution_exponent: float = 0.9
    table_weight: float = 1.0
    group_weight: float = 1.0
    category_weight: float = 0.1
    pair_weight: float = 0.1
    totals_bucket_factor: float = 2.0
    totals_bucket_exponent: float = 0.7
    bins_bucket_factor: float = 2.0
    bins_bucket_exponent: float = 0.5
    min_bin_level: int = 1
    max_bucket_count: int = 2048

    max_full_host_count: int = 32  # With more hosts, deltas have only counts, and small strata have no extremes.
    # See `coding.synopsis_format.Precision`. Files, and reports on few hosts, have the "full" precisions.
    full_totals_precision: float = 0.0001
    full_bins_precision: float = 0.01
    totals_precision: float = 0.1
    bins_precision: float = 0.3
    # The shares of the raw bytes that keep the totals of the largest strata exact. See journal/exact-totals.md.
    lossless_file_share: float = 0.002
    full_lossless_report_share: float = 1.0
    lossless_report_share: float = 0.0005

    plan_growth_factor: int = 4
    window_divisor: int = 8  # A window has this fraction of the rows that the table had when its plan was made.
    min_report_row_count: int = 50_000  # A window has at least this many rows for each reporter.
    max_window_row_count: int = 500_000_000
    max_live_plan_count: int = 3  # A gateway adds the synopses of all older plans to that of the last of these.
