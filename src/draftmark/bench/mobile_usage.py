"""The 22-column usage records of a mobile network operator: data sessions, calls and text messages.

It spans 10 days from 2027-01-04. Business sites are busy by day, and residential ones in the evening, when their
congestion lowers throughput. A subscriber has a fixed plan, device and home site. A record has its session's start time
and arrives at its end; those of roaming visitors arrive hours later. It has three incidents: a stadium event, a
regional loss of 5G, and a firmware update that makes one vendor's devices drop calls.
"""

import numpy as np
import pyarrow as pa

from draftmark.bench.generator import (
    DAY_US,
    HOUR_US,
    SECOND_US,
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

_DAY_COUNT = 10
_SITE_COUNT = 6000
_DEVICE_COUNT = 400
_REGION_COUNT = 12
_SUBSCRIBER_COUNT = 2_000_000
_STADIUM_SITE, _STADIUM_HOURS = 900, (5 * 24 + 18, 5 * 24 + 21.5)
_OUTAGE_REGION, _OUTAGE_HOURS = 2, (2 * 24 + 9.25, 2 * 24 + 13)
_UPDATED_VENDOR, _UPDATE_HOUR = 1, 7 * 24 + 2
_TEXT_VALUES = {
    "cell_site": [f"site{index:04d}" for index in range(_SITE_COUNT)],
    "device_model": [f"model{index:03d}" for index in range(_DEVICE_COUNT)],
    "vendor": [f"vendor{index:02d}" for index in range(14)],
    "region": [f"region{index:02d}" for index in range(_REGION_COUNT)],
    "area_type": ["business", "residential", "rural", "highway"],
    "plan": ["unlimited", "capped", "prepaid", "corporate", "visitor"],
    "usage_type": ["data", "voice", "sms"],
    "radio": ["5g", "4g", "3g"],
    "application": ["messaging", "web", "social", "video", "music", "maps", "backup", "gaming"],
    "end_cause": ["normal", "radio_loss", "handover_failure", "congestion", "no_credit"],
}
_BUSINESS, _RESIDENTIAL, _RURAL, _HIGHWAY = range(4)
_PREPAID, _VISITOR = 2, 4
_DATA, _VOICE, _SMS = range(3)
# By area type.
_PEAK_HOURS = np.array([13, 20.5, 19, 17])
_MEAN_SIGNALS_DBM = np.array([-88, -94, -106, -99])
_5G_SHARES = np.array([0.9, 0.65, 0.12, 0.4])
_HANDOVERS_PER_MINUTE = np.array([0.2, 0.05, 0.03, 1.1])
# By application.
_APPLICATION_WEIGHTS = np.array([30, 24, 18, 9, 5, 6, 5, 3])
_MEDIAN_BYTES = np.array([2e4, 4e5, 3e6, 4e7, 8e6, 6e5, 2e5, 5e6])
_BYTE_SIGMAS = np.array([1.6, 1.4, 1.3, 1.3, 0.8, 1.0, 2.2, 1.2])
_MEDIAN_UPLOAD_RATIOS = np.array([0.7, 0.08, 0.06, 0.02, 0.02, 0.1, 15, 0.3])
_MEDIAN_SESSION_S = np.array([15, 50, 140, 320, 700, 400, 30, 600])
# By radio.
_MEDIAN_MEGABITS_PER_S = np.array([160, 32, 3])
_MEDIAN_LATENCIES_MS = np.array([17, 38, 110])
# [plan, usage type]: cents for a megabyte, a started minute or a message.
_PRICES = np.array([[0, 0, 0], [0.3, 0, 0], [1, 9, 5], [0.1, 2, 1], [4, 45, 15]])
_COLUMN_TYPES = {
    "start_time": ColumnType.TIMESTAMP,
    **dict.fromkeys(_TEXT_VALUES, ColumnType.TEXT),
    **dict.fromkeys(("subscriber_id", "download_bytes", "upload_bytes"), ColumnType.BIGINT),
    "duration_s": ColumnType.INTEGER,
    **dict.fromkeys(("signal_dbm", "handover_count"), ColumnType.SMALLINT),
    "is_indoor": ColumnType.BOOLEAN,
    "charge": ColumnType.NUMERIC,
    **dict.fromkeys(("throughput_mbps", "latency_ms", "voice_quality"), ColumnType.DOUBLE),
}


class MobileUsageGenerator(RepeatingGenerator):
    """Records in the order of their arrival."""

    period_us = _DAY_COUNT * DAY_US

    def __init__(self, seed: int, total_row_count: int) -> None:
        self.seed, self.total_row_count = seed, total_row_count
        self.schema = build_schema("mobile_usage", _COLUMN_TYPES, ("cell_site", "device_model"))
        self.dictionaries = {name: pa.array(values) for name, values in _TEXT_VALUES.items()}
        random = np.random.default_rng(seed)
        hours = (np.arange(_DAY_COUNT * 24 * 60) + 0.5) / 60
        self._area_loads = 0.55 + 0.45 * np.cos((hours[:, None] - _PEAK_HOURS) * np.pi / 12)
        self._area_loads[hours // 24 % 7 >= 5, _BUSINESS] *= 0.4
        # By minute: each area type, and the stadium.
        self._source_rates = np.column_stack(
            [self._area_loads * [0.3, 0.48, 0.12, 0.1], 0.05 * is_during(hours, _STADIUM_HOURS)]
        )
        self._arrivals = ArrivalCurve(self._source_rates.sum(axis=1), _DAY_COUNT * 24, total_row_count)
        self._site_regions = draw_zipf_indices(random, _REGION_COUNT, _SITE_COUNT)
        self._site_signals_dbm = random.normal(0, 4, _SITE_COUNT)
        self._site_has_5g = random.random(_SITE_COUNT) < _5G_SHARES[np.arange(_SITE_COUNT) % len(_5G_SHARES)]
        self._site_capacities = random.lognormal(0, 0.4, _SITE_COUNT)
        self._device_vendors = draw_zipf_indices(random, len(_TEXT_VALUES["vendor"]), _DEVICE_COUNT)
        self._device_has_5g = random.random(_DEVICE_COUNT) < np.linspace(0.9, 0.2, _DEVICE_COUNT)
        self._device_signals_dbm = random.normal(0, 2, _DEVICE_COUNT)
        self._device_byte_factors = random.lognormal(0, 0.3, _DEVICE_COUNT) * (1 + 0.5 * self._device_has_5g)
        stadium_keys = (_TEXT_VALUES["cell_site"][_STADIUM_SITE],)
        self.profile = DataProfile(
            incidents=(Incident(stadium_keys, *map(convert_hours_to_us, _STADIUM_HOURS)),),
            three_way_interactions=(Interaction((("signal_dbm", -105), ("duration_s", 120)), "handover_count"),),
            identifier_columns=("subscriber_id",),
        )

    def generate_first_period(self, row_indices: np.ndarray) -> pa.Table:
        random, columns = RandomColumns(self.seed, row_indices), Columns()
        hours = self._arrivals.compute_hours(row_indices)
        self._add_subscribers(columns, random, hours)
        self._add_radio(columns, random, hours)
        self._add_usage(columns, random, hours)
        lag_hours = np.ma.filled(columns["duration_s"], 0) / 3600
        lag_hours += np.where(columns["plan"] == _VISITOR, 3, 0.002) * random.draw_lognormal(0.6)
        start_hours = hours - np.minimum(lag_hours, hours * random.draw_uniform())
        columns["start_time"] = START_TIME_US + (start_hours * HOUR_US).astype(np.int64) // SECOND_US * SECOND_US
        return build_table(self.schema, self.dictionaries, columns)

    def _add_subscribers(self, columns: Columns, random: RandomColumns, hours: np.ndarray) -> None:
        """Site i has the area type i % 4. Most of a site's records are of the subscribers whose home it is."""
        minutes, area_count = (hours * 60).astype(np.int64), len(_PEAK_HOURS)
        sources = random.draw_category(self._source_rates, minutes)
        is_stadium = sources == area_count
        sites = sources + area_count * random.draw_zipf(_SITE_COUNT // area_count, 0.7)
        sites = np.where(is_stadium, _STADIUM_SITE, sites)
        areas = sites % area_count
        is_home = ~is_stadium & (areas != _HIGHWAY) & (random.draw_uniform() < 0.7)
        homes = np.where(is_home, sites, (random.draw_uniform() * _SITE_COUNT).astype(np.int64))
        subscriber_ids = homes + _SITE_COUNT * random.draw_zipf(_SUBSCRIBER_COUNT // _SITE_COUNT, 0.6)
        subscribers = RandomColumns(self.seed, subscriber_ids, stream=1000)
        plan_weights = np.array([[30, 18, 8, 38, 6], [42, 28, 22, 7, 1], [25, 35, 35, 4, 1], [35, 25, 20, 15, 5]])
        plans = subscribers.draw_category(plan_weights, homes % area_count)
        devices = np.where(
            plans == _PREPAID, subscribers.draw_zipf(_DEVICE_COUNT, 0.4), subscribers.draw_zipf(_DEVICE_COUNT, 1.1)
        )
        columns.update(
            cell_site=sites,
            region=self._site_regions[sites],
            area_type=areas,
            load=np.where(is_stadium, 4, self._area_loads[minutes, areas]) / self._site_capacities[sites],
            subscriber_id=subscriber_ids + 10**9,
            byte_factor=subscribers.draw_lognormal(0.6) * self._device_byte_factors[devices] * (1 + (plans == 0)) / 2,
            plan=plans,
            device_model=devices,
            vendor=self._device_vendors[devices],
        )

    def _add_radio(self, columns: Columns, random: RandomColumns, hours: np.ndarray) -> None:
        sites, devices, areas = columns["cell_site"], columns["device_model"], columns["area_type"]
        is_indoor = random.draw_uniform() < np.where(areas == _HIGHWAY, 0.03, 0.7)
        signals = _MEAN_SIGNALS_DBM[areas] + self._site_signals_dbm[sites] + self._device_signals_dbm[devices]
        signals = np.clip(signals + 6 - 9 * is_indoor + 8 * np.log(random.draw_lognormal(1)), -135, -50)
        is_outage = (columns["region"] == _OUTAGE_REGION) & is_during(hours, _OUTAGE_HOURS)
        is_5g = self._site_has_5g[sites] & self._device_has_5g[devices] & (signals > -108) & ~is_outage
        radios = np.select([is_5g, (signals < -116) | (random.draw_uniform() < 0.01)], [0, 2], 1)
        columns["load"] = columns["load"] * (1 + is_outage)
        columns.update(is_indoor=is_indoor, signal_dbm=np.rint(signals).astype(np.int64), radio=radios)

    def _add_usage(self, columns: Columns, random: RandomColumns, hours: np.ndarray) -> None:
        plans, radios, signals, load = columns["plan"], columns["radio"], columns["signal_dbm"], columns["load"]
        type_weights = np.array([[86, 10, 4], [82, 12, 6], [66, 19, 15], [72, 24, 4], [80, 8, 12]])
        usage_types = random.draw_category(type_weights, plans)
        is_data, is_voice = usage_types == _DATA, usage_types == _VOICE
        is_evening = (hours % 24 >= 18).astype(np.int64)
        application_weights = _APPLICATION_WEIGHTS * np.array([[1] * 8, [1, 1, 1.4, 2.2, 0.8, 0.5, 1, 2]])
        applications = random.draw_category(application_weights, is_evening)
        length_factors = random.draw_lognormal(1)
        durations = np.where(is_voice, 75, _MEDIAN_SESSION_S[applications]) * length_factors
        handovers = durations / 60 * _HANDOVERS_PER_MINUTE[columns["area_type"]] * (1 + (signals < -105))
        handovers = (handovers * random.draw_lognormal(0.5) + random.draw_uniform()).astype(np.int64).clip(max=500)
        is_updated = is_voice & (columns["vendor"] == _UPDATED_VENDOR) & (hours > _UPDATE_HOUR)
        failure_rates = [
            0.002 * np.exp((-100 - signals) / 6) + 0.04 * is_updated,
            0.004 * handovers,
            0.004 * load**3,
            0.02 * (plans == _PREPAID),
        ]
        end_causes = np.select([random.draw_uniform() < rate for rate in failure_rates], [1, 2, 3, 4], 0)
        completed_shares = np.where(end_causes > 0, random.draw_uniform(), 1)
        durations = np.ceil(np.minimum(durations * completed_shares, 4 * 3600))
        throughputs = _MEDIAN_MEGABITS_PER_S[radios] * 2 ** ((signals + 95) / 14) / (0.6 + load**2)
        throughputs *= random.draw_lognormal(0.5)
        sizes = _MEDIAN_BYTES[applications] * columns["byte_factor"] * length_factors * completed_shares
        sizes *= random.draw_lognormal(0.6) ** _BYTE_SIGMAS[applications]
        downloads = np.minimum(sizes, throughputs * durations * 125_000)
        uploads = downloads * _MEDIAN_UPLOAD_RATIOS[applications] * random.draw_lognormal(0.7)
        latencies = _MEDIAN_LATENCIES_MS[radios] * (1 + 0.4 * load**2) * random.draw_uniform() ** -0.3
        qualities = 4.4 - 0.5 * (radios == 2) + np.minimum(signals + 102, 0) / 18 - 0.15 * random.draw_lognormal(0.8)
        units = np.select([is_data, is_voice], [(downloads + uploads) / 1e6, np.ceil(durations / 60)], 1)
        columns.update(
            usage_type=usage_types,
            application=np.ma.array(applications, mask=~is_data | (random.draw_uniform() < 0.06)),
            end_cause=np.ma.array(end_causes, mask=usage_types == _SMS),
            duration_s=np.ma.array(durations.astype(np.int64), mask=usage_types == _SMS),
            handover_count=handovers * (usage_types != _SMS),
            download_bytes=np.ma.array(downloads.astype(np.int64), mask=~is_data),
            upload_bytes=np.ma.array(uploads.astype(np.int64), mask=~is_data),
            throughput_mbps=np.ma.array(throughputs.round(2), mask=~is_data | (downloads < 1e5)),
            latency_ms=np.ma.array((latencies + 120 * (plans == _VISITOR)).round(1), mask=~is_data),
            voice_quality=np.ma.array(qualities.clip(1).round(2), mask=~is_voice),
            charge=np.rint(units * _PRICES[plans, usage_types]).astype(np.int64),
        )
