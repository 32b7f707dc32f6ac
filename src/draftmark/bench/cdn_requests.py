"""A 32-column access log of a content delivery network, with the cache outcome, size and timing of each request.

It spans 14 days from 2027-01-04, with a daily cycle in each region's local time. An object's size is fixed and its
popularity sets its hit rate. Log lines arrive after a few seconds, and 0.5% of them after about half an hour.
It has five incidents: a request flood, a drained edge site, a game release, an origin outage and a cache purge.
"""

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import (
    DAY_US,
    HOUR_US,
    START_TIME_US,
    ArrivalCurve,
    DataProfile,
    Incident,
    Interaction,
    build_schema,
    convert_hours_to_us,
)
from draftmark.bench.random_columns import Columns, RandomColumns, build_table, is_during
from draftmark.bench.random_values import draw_zipf_indices
from draftmark.bench.repeating_generator import RepeatingGenerator
from draftmark.catalog.column_types import ColumnType

_DAY_COUNT = 14
_HOST_COUNT = 4000
_ACCOUNT_COUNT = 1500
_REGION_COUNT = 6  # Country i and edge site i are in region i % _REGION_COUNT.
_SITES_PER_REGION = 14
_FLOOD_HOST, _FLOOD_HOURS = 37, (3 * 24 + 3 + 10 / 60, 3 * 24 + 3 + 35 / 60)
_DRAINED_SITE, _DRAIN_HOURS = 0, (5 * 24 + 6, 5 * 24 + 16)
_RELEASE_HOST, _RELEASE_HOUR = 11, 8 * 24 + 17
_OUTAGE_HOSTS, _OUTAGE_HOURS = np.arange(2, _HOST_COUNT, 7), (10 * 24 + 14 + 20 / 60, 10 * 24 + 15 + 50 / 60)
_PURGE_HOUR = 12 * 24 + 9.5
_ORIGIN_TIMEOUT_MS = 30_000
_RANGE_BYTES = 8 * 2**20
_COUNTRIES = "US DE JP IN BR ZA CA GB KR ID AR NG MX FR AU VN CO EG GT NL TW TH CL KE CR PL NZ PK PE MA"
_TEXT_VALUES = {
    "hostname": [f"host{index:04d}" for index in range(_HOST_COUNT)],
    "edge_site": [f"edge{index:02d}" for index in range(_REGION_COUNT * _SITES_PER_REGION)],
    "content_type": ["html", "json", "image", "script", "font", "video", "download"],
    "plan": ["enterprise", "business", "pro", "free"],
    "country": _COUNTRIES.split(),
    "network_type": ["broadband", "mobile", "datacenter", "satellite"],
    "client_family": ["chrome", "safari", "native_app", "firefox", "smart_tv", "crawler", "http_library"],
    "protocol": ["http/1.1", "http/2", "http/3"],
    "method": ["GET", "POST", "HEAD"],
    "cache_status": ["hit", "miss", "expired", "bypass"],
    "firewall_rule": ["rate_limit", *(f"rule{index:02d}" for index in range(1, 40))],
}
_HTML, _JSON, _VIDEO, _DOWNLOAD = 0, 1, 5, 6
_HIT, _MISS, _EXPIRED, _BYPASS = range(4)
_DATACENTER, _FREE_PLAN = 2, 3
# By region.
_UTC_OFFSETS = np.array([-6, 1, 9, 6, -3, 2])
_REGION_SHARES = np.array([0.34, 0.27, 0.14, 0.14, 0.08, 0.03])
_REGION_ROUND_TRIPS_MS = np.array([14, 11, 12, 28, 24, 48])
_REGION_GIGABYTE_PRICES = np.array([0.05, 0.05, 0.09, 0.11, 0.12, 0.16])
# By content type. The rows of _HOST_KIND_CONTENT are web sites, APIs, video services and software vendors.
_HOST_KIND_CONTENT = np.array(
    [[14, 14, 44, 23, 4, 0.9, 0.1], [1, 94, 4, 1, 0, 0, 0], [1, 10, 9, 2, 0, 78, 0], [4, 40, 10, 6, 0, 0, 40]]
)
_MEDIAN_BYTES = np.array([18e3, 1.2e3, 28e3, 22e3, 30e3, 1.1e6, 5e6])
_SIZE_SIGMAS = np.array([1.0, 1.5, 1.6, 1.4, 0.6, 0.8, 2.0])
_DYNAMIC_SHARES = np.array([0.6, 0.85, 0.01, 0.01, 0, 0, 0])
# By network type.
_ACCESS_DELAYS_MS = np.array([4, 32, 0, 550])
_MEDIAN_BYTES_PER_MS = np.array([7000, 2000, 60_000, 1200])
_CLIENT_WEIGHTS = np.array([[48, 16, 16, 7, 13], [34, 24, 41, 1, 0], [70, 5, 10, 15, 0], [50, 20, 20, 5, 5]])
_COLUMN_TYPES = {
    "request_time": ColumnType.TIMESTAMP,
    "modified_date": ColumnType.DATE,
    **dict.fromkeys(_TEXT_VALUES, ColumnType.TEXT),
    **dict.fromkeys(("request_id", "object_id", "response_bytes"), ColumnType.BIGINT),
    **dict.fromkeys(("account_id", "client_asn", "request_bytes", "cache_age_s", "origin_ms"), ColumnType.INTEGER),
    "retransmit_count": ColumnType.INTEGER,
    **dict.fromkeys(("status_code", "bot_score"), ColumnType.SMALLINT),
    **dict.fromkeys(("is_ipv6", "is_aborted"), ColumnType.BOOLEAN),
    **dict.fromkeys(("round_trip_ms", "handshake_ms"), ColumnType.REAL),
    "function_cpu_ms": ColumnType.NUMERIC,
    **dict.fromkeys(("first_byte_ms", "duration_ms", "charge_usd"), ColumnType.DOUBLE),
}


def _compute_decay(hours: np.ndarray, start_hour: float, mean_hours: float) -> np.ndarray:
    """Return 0 before `start_hour`, and an exponential decay from 1 after it."""
    return (hours >= start_hour) * np.exp(-np.abs(hours - start_hour) / mean_hours)


class CdnRequestGenerator(RepeatingGenerator):
    """Requests in the order in which their log lines arrive."""

    period_us = _DAY_COUNT * DAY_US

    def __init__(self, seed: int, total_row_count: int) -> None:
        self.seed, self.total_row_count = seed, total_row_count
        self.schema = build_schema("cdn_requests", _COLUMN_TYPES, ("hostname", "edge_site", "content_type"))
        self.dictionaries = {name: pa.array(values) for name, values in _TEXT_VALUES.items()}
        random = np.random.default_rng(seed)
        hours = (np.arange(_DAY_COUNT * 24 * 60) + 0.5) / 60
        daily_cycles = 1 + 0.65 * np.cos((hours[:, None] + _UTC_OFFSETS - 19) * np.pi / 12)
        self._region_rates = _REGION_SHARES * daily_cycles
        base_rates = self._region_rates.sum(axis=1) * np.where(hours // 24 % 7 >= 5, 1.1, 1)
        base_rates *= random.lognormal(0, 0.04, len(hours))
        # By minute: ordinary traffic, the flood and the release.
        self._source_rates = np.column_stack(
            [base_rates, 8 * is_during(hours, _FLOOD_HOURS), 0.3 * _compute_decay(hours, _RELEASE_HOUR, 5)]
        )
        self._arrivals = ArrivalCurve(self._source_rates.sum(axis=1), _DAY_COUNT * 24, total_row_count)
        host_kinds = random.choice(4, _HOST_COUNT, p=[0.62, 0.24, 0.1, 0.04])
        host_kinds[[_FLOOD_HOST, _RELEASE_HOST]] = 0, 3
        self._host_content = _HOST_KIND_CONTENT[host_kinds] * random.lognormal(0, 0.6, (_HOST_COUNT, 7))
        account_ranks = np.arange(_HOST_COUNT) * random.uniform(0.1, 1, _HOST_COUNT) * _ACCOUNT_COUNT / _HOST_COUNT
        self._host_accounts = account_ranks.astype(np.int64)
        self._host_countries = draw_zipf_indices(random, len(_TEXT_VALUES["country"]), _HOST_COUNT)
        self._host_domestic_shares = random.beta(0.7, 0.9, _HOST_COUNT)
        self._host_origin_ms = random.lognormal(np.log(90), 0.8, _HOST_COUNT)
        self._host_error_rates = np.minimum(random.lognormal(np.log(0.004), 1.3, _HOST_COUNT), 0.5)
        self._host_lifetimes_s = random.choice([60, 300, 3600, 14_400, 86_400, 2_592_000], _HOST_COUNT)
        self._host_cpu_ms = random.lognormal(0.5, 1, _HOST_COUNT) * (random.random(_HOST_COUNT) < 0.15)
        self._account_ids = 100_000 + random.choice(800_000, _ACCOUNT_COUNT, replace=False)
        plan_ranks = np.arange(_ACCOUNT_COUNT) * random.lognormal(0, 0.8, _ACCOUNT_COUNT)
        self._account_plans = np.searchsorted([15, 80, 300], plan_ranks)
        network_shape = (len(_TEXT_VALUES["country"]), 200)
        self._network_asns = 1000 + random.choice(64_000, network_shape, replace=False)
        self._network_types = random.choice(4, network_shape, p=[0.6, 0.3, 0.08, 0.02])
        self._network_types[:, :4] = 0, 1, 0, 1  # A country's largest networks serve consumers.
        self._network_types[:, -10:] = _DATACENTER
        self._network_ipv6_shares = random.beta(0.5, 0.9, network_shape)
        start_us, end_us = map(convert_hours_to_us, _OUTAGE_HOURS)
        flood_start_us, flood_end_us = map(convert_hours_to_us, _FLOOD_HOURS)
        hostnames = _TEXT_VALUES["hostname"]
        self.profile = DataProfile(
            incidents=(
                Incident(tuple(hostnames[host] for host in _OUTAGE_HOSTS[:5]), start_us, end_us),
                Incident((hostnames[_FLOOD_HOST],), flood_start_us, flood_end_us),
            ),
            three_way_interactions=(Interaction((("response_bytes", 1e6), ("round_trip_ms", 80)), "duration_ms"),),
            identifier_columns=("request_id", "object_id", "account_id", "client_asn", "status_code"),
        )

    def generate_first_period(self, row_indices: np.ndarray) -> pa.Table:
        random = RandomColumns(self.seed, row_indices)
        arrival_hours = self._arrivals.compute_hours(row_indices)
        lag_hours = np.where(random.draw_uniform() < 0.005, 0.5, 0.001) * random.draw_lognormal(0.9)
        hours = arrival_hours - np.minimum(lag_hours, arrival_hours * random.draw_uniform())
        columns = {
            "request_time": START_TIME_US + (hours * HOUR_US).astype(np.int64) // 1000 * 1000,
            "request_id": (random.draw_uniform() * 2**52).astype(np.int64),
        }
        self._add_clients(columns, random, hours)
        self._add_objects(columns, random, hours)
        self._add_responses(columns, random, hours)
        self._add_transfers(columns, random)
        return build_table(self.schema, self.dictionaries, columns)

    def _add_clients(self, columns: Columns, random: RandomColumns, hours: np.ndarray) -> None:
        minutes = (hours * 60).astype(np.int64)
        sources = random.draw_category(self._source_rates, minutes)
        is_flood, is_release = sources == 1, sources == 2
        hosts = np.select([is_flood, is_release], [_FLOOD_HOST, _RELEASE_HOST], random.draw_zipf(_HOST_COUNT, 1.05))
        countries = random.draw_category(self._region_rates, minutes) + _REGION_COUNT * random.draw_zipf(5, 1.3)
        is_domestic = (sources == 0) & (random.draw_uniform() < self._host_domestic_shares[hosts])
        countries = np.where(is_domestic, self._host_countries[hosts], countries)
        regions, plans = countries % _REGION_COUNT, self._account_plans[self._host_accounts[hosts]]
        is_bot = is_flood | (random.draw_uniform() < 0.08 + 0.09 * plans)
        is_hosted = is_bot & (random.draw_uniform() < 0.75)
        networks = np.where(is_hosted, 190 + random.draw_zipf(10), random.draw_zipf(190, 1.4))
        network_types = self._network_types[countries, networks]
        site_ranks = 3 * (countries // _REGION_COUNT) + networks % 3 + random.draw_zipf(_SITES_PER_REGION, 2)
        sites = regions + _REGION_COUNT * (site_ranks % _SITES_PER_REGION)
        is_rerouted = (sites == _DRAINED_SITE) & is_during(hours, _DRAIN_HOURS)
        sites += is_rerouted * _REGION_COUNT * (3 + random.draw_zipf(2))
        path_ms = _REGION_ROUND_TRIPS_MS[regions] * np.where(network_types == _DATACENTER, 0.2, 1) + 25 * is_rerouted
        round_trips_ms = path_ms * random.draw_lognormal(0.5) * random.draw_uniform() ** -0.3
        round_trips_ms += _ACCESS_DELAYS_MS[network_types] * random.draw_lognormal(0.3)
        bot_families = 5 + (is_flood | (random.draw_uniform() < 0.45))
        families = random.draw_category(_CLIENT_WEIGHTS, network_types)
        families = np.where(is_bot & (random.draw_uniform() < 0.7), bot_families, families)
        uses_http3 = (families < 4) & (random.draw_uniform() < np.interp(hours, [7 * 24, 10 * 24], [0.15, 0.4]))
        uses_http2 = random.draw_uniform() < np.where(families < 4, 0.93, 0.3)
        bot_odds = np.where(is_bot, 12, 0.08) * random.draw_lognormal(1.4)
        columns.update(
            is_flood=is_flood,
            is_release=is_release,
            is_bot=is_bot,
            hostname=hosts,
            account_id=self._account_ids[self._host_accounts[hosts]],
            plan=plans,
            country=countries,
            edge_site=sites,
            client_asn=self._network_asns[countries, networks],
            network_type=network_types,
            client_family=np.ma.array(families, mask=random.draw_uniform() < np.where(is_bot, 0.15, 0.005)),
            protocol=np.where(uses_http3, 2, uses_http2),
            is_ipv6=random.draw_uniform() < self._network_ipv6_shares[countries, networks],
            round_trip_ms=round_trips_ms.astype(np.float32).astype(float),
            bot_score=np.ma.array(1 + (99 * bot_odds / (1 + bot_odds)).astype(np.int64), mask=plans >= 2),
        )

    def _add_objects(self, columns: Columns, random: RandomColumns, hours: np.ndarray) -> None:
        hosts, is_flood, is_release = columns["hostname"], columns["is_flood"], columns["is_release"]
        types = np.select([is_flood, is_release], [_HTML, _DOWNLOAD], random.draw_category(self._host_content, hosts))
        # Popularity ranks are log-uniform. Each host replaces its objects every 2 to 21 days.
        ranks = (np.where(is_release, 40, 2e6 / (hosts + 10)) ** random.draw_uniform()).astype(np.int64)
        days = (hours // 24).astype(np.int64)
        deploy_days = np.where(is_release, _RELEASE_HOUR // 24, days - (days + hosts // 3) % (2 + 7 * hosts % 20))
        object_keys = ((hosts * 8 + types) * 64 + deploy_days + 32) * 2**18 + ranks
        objects = RandomColumns(self.seed, object_keys, stream=1000)
        sizes = _MEDIAN_BYTES[types] * np.where(is_release, 6, 1) * objects.draw_lognormal(1) ** _SIZE_SIGMAS[types]
        is_dynamic = objects.draw_uniform() < _DYNAMIC_SHARES[types]
        modified_days = deploy_days - ~is_release * np.minimum(8 * objects.draw_lognormal(2), 4000).astype(np.int64)
        lifetimes_s = self._host_lifetimes_s[hosts]
        miss_odds = 0.004 * np.sqrt(ranks * (hosts + 1)) * (3600 / lifetimes_s) ** 0.2
        hit_rates = (1 - 0.8 * _compute_decay(hours, _PURGE_HOUR, 0.6)) / (1 + miss_odds)
        outcomes = [is_dynamic, random.draw_uniform() < hit_rates, random.draw_uniform() < 0.25]
        is_blocked = random.draw_uniform() < np.where(columns["is_bot"], 0.07, 0.001)
        is_rate_limited = is_flood & (hours > _FLOOD_HOURS[0] + 0.05) & (random.draw_uniform() < 0.97)
        is_blocked |= is_rate_limited
        cache_statuses = np.select(outcomes, [_BYPASS, _HIT, _EXPIRED], _MISS)
        max_ages_s = np.minimum(lifetimes_s, np.where(hours >= _PURGE_HOUR, (hours - _PURGE_HOUR) * 3600, np.inf))
        ages_s = (max_ages_s * random.draw_uniform() ** 1.5).astype(np.int64)
        is_post = is_dynamic & (random.draw_uniform() < np.where(types == _JSON, 0.35, 0.05))
        is_head = random.draw_uniform() < np.where(columns["is_bot"], 0.06, 0.002)
        request_bytes = np.where(columns["protocol"] == 0, 650, 180) * random.draw_lognormal(0.6)
        request_bytes += is_post * np.minimum(700 * random.draw_lognormal(2.2), 100 * 2**20)
        columns.update(
            content_type=types,
            object_id=(objects.draw_uniform() * 2**48).astype(np.int64),
            object_bytes=np.minimum(sizes, 4 * 2**30).astype(np.int64),
            modified_date=np.ma.array(START_TIME_US + modified_days * DAY_US, mask=is_dynamic | is_blocked),
            cache_status=np.ma.array(cache_statuses, mask=is_blocked),
            cache_age_s=np.ma.array(ages_s, mask=is_blocked | (cache_statuses != _HIT)),
            firewall_rule=np.ma.array(~is_rate_limited * random.draw_zipf(40, 1.2), mask=~is_blocked),
            method=np.select([is_post, is_head], [1, 2], 0),
            request_bytes=request_bytes.astype(np.int64),
        )

    def _add_responses(self, columns: Columns, random: RandomColumns, hours: np.ndarray) -> None:
        hosts, is_blocked = columns["hostname"], np.ma.getmaskarray(columns["cache_status"])
        cache_statuses = np.ma.filled(columns["cache_status"], _HIT)
        uses_origin = cache_statuses != _HIT
        is_origin_down = (np.isin(hosts, _OUTAGE_HOSTS) & is_during(hours, _OUTAGE_HOURS)) | columns["is_flood"]
        has_failed = random.draw_uniform() < np.where(is_origin_down, 0.85, self._host_error_rates[hosts])
        is_remote = (columns["country"] - self._host_countries[hosts]) % _REGION_COUNT != 0
        origin_ms = self._host_origin_ms[hosts] * random.draw_lognormal(0.6) * random.draw_uniform() ** -0.5
        origin_ms = origin_ms * np.where(cache_statuses == _BYPASS, 1, 0.4) + 130 * is_remote
        has_timed_out = (has_failed & (random.draw_uniform() < 0.3)) | (origin_ms >= _ORIGIN_TIMEOUT_MS)
        origin_ms = np.where(has_timed_out, _ORIGIN_TIMEOUT_MS, origin_ms).astype(np.int64)
        is_range = (columns["object_bytes"] > _RANGE_BYTES) & (random.draw_uniform() < 0.9)
        status_conditions = {
            429: np.ma.filled(columns["firewall_rule"], 1) == 0,
            403: is_blocked,
            504: uses_origin & has_timed_out,
            502: uses_origin & has_failed & is_origin_down,
            500: uses_origin & has_failed,
            404: random.draw_uniform() < np.where(columns["is_bot"], 0.12, 0.012),
            301: (columns["content_type"] == _HTML) & (random.draw_uniform() < 0.14),
            304: (cache_statuses != _BYPASS) & (columns["content_type"] < _VIDEO) & (random.draw_uniform() < 0.11),
            204: (columns["method"] == 1) & (random.draw_uniform() < 0.3),
            206: is_range,
        }
        statuses = np.select(list(status_conditions.values()), list(status_conditions), 200)
        body_conditions = [columns["method"] == 2, statuses == 200, statuses == 206, statuses >= 400]
        cpu_hundredths = np.minimum(np.ceil(100 * self._host_cpu_ms[hosts] * random.draw_lognormal(0.9)), 5000)
        columns.update(
            status_code=statuses,
            body_bytes=np.select(body_conditions, [0, columns["object_bytes"], _RANGE_BYTES, 1150], 0),
            origin_ms=np.ma.array(origin_ms, mask=~uses_origin),
            function_cpu_ms=np.ma.array(cpu_hundredths.astype(np.int64), mask=is_blocked | (cpu_hundredths == 0)),
        )

    @staticmethod
    def _add_transfers(columns: Columns, random: RandomColumns) -> None:
        network_types, round_trips_ms = columns["network_type"], columns["round_trip_ms"]
        first_byte_ms = 1.5 * random.draw_lognormal(0.9) + np.ma.filled(columns["origin_ms"], 0)
        first_byte_ms += np.ma.filled(columns["function_cpu_ms"], 0) / 100
        bytes_per_ms = _MEDIAN_BYTES_PER_MS[network_types] * random.draw_lognormal(0.9)
        expected_ms = first_byte_ms + columns["body_bytes"] / bytes_per_ms
        is_aborted = random.draw_uniform() < 0.004 + 0.35 * expected_ms / (expected_ms + 15_000)
        response_bytes = (columns["body_bytes"] * np.where(is_aborted, random.draw_uniform(), 1)).astype(np.int64)
        slow_start_ms = round_trips_ms * np.minimum(np.floor(np.log2(1 + response_bytes / 14_600)), 6)
        loss_rates = np.minimum(np.array([0.002, 0.01, 0.0001, 0.02])[network_types] * random.draw_lognormal(1.3), 0.3)
        handshakes_ms = round_trips_ms * np.where(columns["protocol"] == 2, 1, 2) + 3 * random.draw_lognormal(1)
        is_reused = random.draw_uniform() < np.where(columns["protocol"] == 0, 0.5, 0.88)
        list_prices = 7.5e-7 + response_bytes / 1e9 * _REGION_GIGABYTE_PRICES[columns["country"] % _REGION_COUNT]
        is_billed = (columns["plan"] != _FREE_PLAN) & np.ma.getmaskarray(columns["firewall_rule"])
        columns.update(
            response_bytes=response_bytes,
            is_aborted=is_aborted,
            first_byte_ms=np.round(first_byte_ms, 3),
            duration_ms=np.round(first_byte_ms + slow_start_ms + response_bytes / bytes_per_ms, 3),
            retransmit_count=(response_bytes / 1460 * loss_rates + random.draw_uniform()).astype(np.int64),
            handshake_ms=np.ma.array(handshakes_ms.astype(np.float32).astype(float), mask=is_reused),
            charge_usd=is_billed * list_prices * np.where(columns["plan"] == 0, 0.35, 1),
        )
