"""The byte budget of a window, and the limits of its training that follow from the budget and the hosts."""

import msgspec

from draftmark.schema import TableSchema

KEY_BYTES = 8  # The codes and the row count of a listed key.
MAX_WINDOW_BYTES = 450_000_000  # It bounds the memory of the merger and of each host, whatever the row count.

_SETTLED_SHARE, _BACKGROUND_SHARE = 0.0394, 0.023  # Of the raw bytes.
_FULL_SHARE_ROW_COUNT = 100_000_000  # A larger window's bytes grow with the next power of its rows.
_LARGE_WINDOW_EXPONENT = 0.4
_EXPECTED_GROWTH = 2
# On many hosts, a small window would have sums for few keys. A large one has enough, and more would cost traffic.
_SMALL_WINDOW_GROWTH, _SMALL_WINDOW_HOST_BYTES = 4, 100_000_000
_SMALL_WINDOW_SHARE, _SMALL_WINDOW_BYTES, _MIN_WINDOW_BYTES = 0.25, 4_000_000, 256_000
# Up to this size, a background window has the settled share, since its keys and its sample leave little for the grids.
_MIN_BACKGROUND_BYTES = 18_000_000
_BACKGROUND_TAPER_RATIO = 0.3  # Such a window has only a part of a cell's rows, so smaller keys need bins.

# A report takes about 4% of the model's bytes, whatever its rows. So a model is limited to a ratio of one host's raw
# bytes: less for a background window, and on many hosts less again for a small one, which is soon merged.
_SETTLED_HOST_RATIO, _BACKGROUND_HOST_RATIO = 2.0, 0.75
_FULL_RATIO_HOST_BYTES, _HOST_RATIO_EXPONENT = 250_000_000, 0.4
_MANY_HOSTS_FACTOR = 0.8  # It keeps all levels together under 15% of the raw bytes on 500 hosts.
_LARGE_HOST_BYTES, _LARGE_HOST_EXPONENT = 300_000_000, 0.85  # The ratio falls again, so later levels add little.
_BIN_BUDGET_HOST_RATIO = 0.08
_MIN_LIMITED_BYTES = 10_000_000

# Shares of the budget. In a smaller one, the marginals gain the most from each byte.
_SETTLED_DENSITY_SHARE, _BACKGROUND_DENSITY_SHARE = 0.12, 0.08
_LARGE_SETTLED_DENSITY_SHARE, _LARGE_BUDGET_BYTES = 0.14, 60_000_000  # From this budget on, there are eight trees.
_SETTLED_SAMPLE_SHARE, _BACKGROUND_SAMPLE_SHARE = 0.2, 0.11
_MANY_HOSTS_DENSITY_SHARE, _MANY_HOSTS_SAMPLE_SHARE = 0.18, 0.06  # Of a large background window.
_BUDGET_BYTES_PER_SAMPLED_ROW = 80
_MAX_SAMPLE_RATE = 0.03
_MIN_SAMPLE_SIZE, _MAX_SAMPLE_BYTES = 50_000, 200_000_000
_PAIR_LIST_SHARE, MIN_PAIR_LIMIT = 0.15, 500_000
_DICTIONARY_SHARE, _MIN_DICTIONARY_LIMIT_BYTES = 0.03, 2_000_000
MAX_PRECISE_HOST_COUNT = 32  # Up to this many hosts, precision matters more than traffic.
_FINE_ROUNDING_RATIO, _COARSE_ROUNDING_RATIO = 0.01, 0.1
_EXACT_TOTALS_TRAFFIC_SHARE = 0.003

# Decoding takes about 0.4 s per megabyte of reports, so the merger does it alone only for few hosts.
MAX_DIRECT_REPORT_COUNT = 16
_MIN_PARTITION_COUNT, _MAX_PARTITION_COUNT = 4, 32
_MIN_PARTITION_BYTES = 800_000  # Of the budget. Each partition costs every host a connection and about 3 KB.
_REPORTED_BYTES_PER_PARTITION = 60_000_000  # The budget times the hosts: about a second of decoding.


def compute_budget_bytes(schema: TableSchema, row_count: int, is_settled: bool) -> int:
    raw_bytes = row_count * schema.raw_row_bytes
    background_share = min(max(_BACKGROUND_SHARE, _MIN_BACKGROUND_BYTES / max(raw_bytes, 1)), _SETTLED_SHARE)
    share = _SETTLED_SHARE if is_settled else background_share
    share *= max(row_count / _FULL_SHARE_ROW_COUNT, 1) ** (_LARGE_WINDOW_EXPONENT - 1)
    floor_bytes = max(min(_SMALL_WINDOW_SHARE * raw_bytes, _SMALL_WINDOW_BYTES), _MIN_WINDOW_BYTES)
    return int(min(max(share * raw_bytes, floor_bytes), MAX_WINDOW_BYTES))


class WindowLimits(msgspec.Struct, frozen=True):
    budget_bytes: float
    density_bytes: float
    retained_sample_bytes: float
    bin_budget_bytes: float  # Sets the number of fine bins, which every host receives and reports.
    host_count: int
    sample_rate: float
    max_pair_count: int  # Of the listed pairs of group values.
    max_dictionary_bytes: int  # Of a text column that is not a group column.
    rounding_ratio: float  # The variance of rounding in reports, relative to that of sampling.
    max_exact_total_bytes: float  # In the report of one host.
    partition_count: int  # Of each report. With more than one, a different node adds each partition of all reports.
    expected_growth: int  # Of the rows, by extensions.
    is_settled: bool
    taper_ratio: float  # Multiplies the row count from which a key gets its full allowance of bytes.


def choose_limits(
    schema: TableSchema, row_count: int, max_bytes: float, host_count: int, is_settled: bool = True
) -> WindowLimits:
    """`host_count` hosts send a summary and a report each."""
    has_few_hosts, host_bytes = host_count <= MAX_PRECISE_HOST_COUNT, row_count * schema.raw_row_bytes / host_count
    size_factor = _MANY_HOSTS_FACTOR * min(host_bytes / _FULL_RATIO_HOST_BYTES, 1) ** _HOST_RATIO_EXPONENT
    size_factor = 1 if has_few_hosts else size_factor
    size_factor *= min(_LARGE_HOST_BYTES / host_bytes, 1) ** _LARGE_HOST_EXPONENT
    ratio = _SETTLED_HOST_RATIO if is_settled else _BACKGROUND_HOST_RATIO * size_factor
    budget_bytes = min(max_bytes, max(ratio * host_bytes, _MIN_LIMITED_BYTES))
    sample_size = min(
        budget_bytes / _BUDGET_BYTES_PER_SAMPLED_ROW,
        _MAX_SAMPLE_RATE * row_count,
        _MAX_SAMPLE_BYTES / schema.raw_row_bytes,
    )
    density_share, sample_share = _choose_shares(budget_bytes, has_few_hosts, is_settled)
    return WindowLimits(
        budget_bytes,
        budget_bytes * density_share,
        budget_bytes * sample_share,
        budget_bytes if has_few_hosts else min(budget_bytes, _BIN_BUDGET_HOST_RATIO * host_bytes),
        host_count,
        min(max(sample_size, _MIN_SAMPLE_SIZE) / row_count, 1.0),
        int(max(_PAIR_LIST_SHARE * budget_bytes / KEY_BYTES, MIN_PAIR_LIMIT)),
        int(max(_DICTIONARY_SHARE * budget_bytes, _MIN_DICTIONARY_LIMIT_BYTES)),
        _FINE_ROUNDING_RATIO if has_few_hosts else _COARSE_ROUNDING_RATIO,
        float("inf") if has_few_hosts else _EXACT_TOTALS_TRAFFIC_SHARE * host_bytes,
        _count_partitions(budget_bytes, host_count) if host_count > MAX_DIRECT_REPORT_COUNT else 1,
        1 if is_settled else _choose_expected_growth(has_few_hosts, host_bytes),
        is_settled,
        _BACKGROUND_TAPER_RATIO if has_few_hosts and not is_settled else 1,
    )


def _choose_shares(budget_bytes: float, has_few_hosts: bool, is_settled: bool) -> tuple[float, float]:
    """Return the shares of the density and of the retained sample."""
    is_large = budget_bytes >= _LARGE_BUDGET_BYTES
    if is_settled:
        return _LARGE_SETTLED_DENSITY_SHARE if is_large else _SETTLED_DENSITY_SHARE, _SETTLED_SAMPLE_SHARE
    if is_large and not has_few_hosts:
        return _MANY_HOSTS_DENSITY_SHARE, _MANY_HOSTS_SAMPLE_SHARE
    return _BACKGROUND_DENSITY_SHARE, _BACKGROUND_SAMPLE_SHARE


def _choose_expected_growth(has_few_hosts: bool, host_bytes: float) -> int:
    if has_few_hosts:
        return _EXPECTED_GROWTH
    return _SMALL_WINDOW_GROWTH if host_bytes < _SMALL_WINDOW_HOST_BYTES else 1


def partition_for_one_core(limits: WindowLimits) -> WindowLimits:
    """Return `limits` for a merger that decodes on one core, and so also partitions the large reports of few hosts."""
    is_large = limits.budget_bytes * limits.host_count >= _MIN_PARTITION_COUNT * _REPORTED_BYTES_PER_PARTITION
    if not is_large or limits.host_count < 2 * _MIN_PARTITION_COUNT:
        return limits
    return msgspec.structs.replace(limits, partition_count=_count_partitions(limits.budget_bytes, limits.host_count))


def _count_partitions(budget_bytes: float, host_count: int) -> int:
    count = min(int(budget_bytes * host_count / _REPORTED_BYTES_PER_PARTITION), host_count // 2, _MAX_PARTITION_COUNT)
    return max(min(count, int(budget_bytes / _MIN_PARTITION_BYTES)), _MIN_PARTITION_COUNT)
