"""A 35-column log of an advertising platform's bids, with the price, clicks and conversions of those that won.

It spans 28 days from 2027-01-04, with a daily cycle in each country's local time. Campaigns start and stop, and an app
version is adopted every week. One exchange changes to first-price auctions on 2027-01-18, and 2% of the rows are late.
It has three incidents: click fraud on publisher 3, a tenfold bid of four campaigns, and lost viewability measurements.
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
from draftmark.bench.random_values import compute_zipf_weights, draw_zipf_indices
from draftmark.bench.repeating_generator import RepeatingGenerator
from draftmark.catalog.column_types import ColumnType

_DAY_COUNT = 28
_SLOT_COUNT = 1500  # A slot has a constant share of the bids, and runs one campaign at a time.
_CAMPAIGNS_PER_SLOT = 4
_CAMPAIGN_COUNT = _SLOT_COUNT * _CAMPAIGNS_PER_SLOT
_ADVERTISER_COUNT = 400
_PUBLISHER_COUNT = 800
_USER_COUNT = 3_000_000
_FIRST_PRICE_HOUR = 14 * 24
_FRAUD_HOURS = (9 * 24 + 2, 9 * 24 + 8)
_OVERBID_HOURS = (22 * 24 + 15.25, 22 * 24 + 16)
_UNMEASURED_HOURS = (17 * 24 + 9, 17 * 24 + 20)
_OVERBID_SLOTS = np.array([1, 6, 20, 75])
_TEXT_VALUES = {
    "publisher": [f"pub{index:03d}" for index in range(_PUBLISHER_COUNT)],
    "ad_format": ["banner", "native", "video", "interstitial", "audio"],
    "advertiser": [f"adv{index:03d}" for index in range(_ADVERTISER_COUNT)],
    "industry": ["retail", "games", "finance", "travel", "auto", "food", "telecom", "health", "education"],
    "exchange": [f"exchange{index}" for index in range(7)],
    "country": ["US", "IN", "BR", "GB", "DE", "JP", "MX", "FR", "CA", "AU", "ID", "ES", "KR", "ZA", "SE", "NZ"],
    "city": [f"city{index:04d}" for index in range(16 * 120)],
    "device_type": ["phone", "desktop", "tablet", "tv"],
    "operating_system": ["android", "ios", "windows", "macos", "tv_os"],
    "app_version": [f"8.{index}" for index in range(8)],
    "loss_reason": ["timeout", "below_floor", "outbid"],
    "deal_code": [f"deal{index:03d}" for index in range(300)],
}
_UTC_OFFSETS = np.array([-6, 5.5, -3, 0, 1, 9, -6, 1, -5, 11, 7, 1, 9, 2, 1, 13])
_COUNTRY_PRICES = np.array([1.6, 0.2, 0.4, 1.3, 1.2, 1.1, 0.4, 1, 1.3, 1.4, 0.2, 0.8, 0.9, 0.3, 1.2, 1.1])
_FORMAT_PRICES = np.array([1, 1.6, 8, 4, 5])
_FORMAT_CLICK_RATES = np.array([0.008, 0.02, 0.03, 0.07, 0.002])
_VIDEO, _DESKTOP, _TV = 2, 1, 3
_COLUMN_TYPES = {
    **dict.fromkeys(("bid_time", "logged_at"), ColumnType.TIMESTAMP),
    "billing_date": ColumnType.DATE,
    **dict.fromkeys(("auction_id", "user_id"), ColumnType.BIGINT),
    **dict.fromkeys(("campaign_id", "creative_id", "latency_ms"), ColumnType.INTEGER),
    **dict.fromkeys(("page_position", "video_length_s"), ColumnType.SMALLINT),
    **dict.fromkeys(("floor_cpm", "bid_cpm", "paid_cpm", "order_value"), ColumnType.NUMERIC),
    **dict.fromkeys(_TEXT_VALUES, ColumnType.TEXT),
    **dict.fromkeys(("has_consent", "is_won", "is_clicked", "is_viewable"), ColumnType.BOOLEAN),
    **dict.fromkeys(("predicted_click_rate", "fraud_score"), ColumnType.REAL),
    **dict.fromkeys(("spend_usd", "view_seconds", "fee_rate"), ColumnType.DOUBLE),
}


class AdBidGenerator(RepeatingGenerator):
    """Bids in the order of logged_at."""

    period_us = _DAY_COUNT * DAY_US

    def __init__(self, seed: int, total_row_count: int) -> None:
        self.seed, self.total_row_count = seed, total_row_count
        self.schema = build_schema("ad_bids", _COLUMN_TYPES, ("campaign_id", "publisher", "ad_format"))
        self.dictionaries = {name: pa.array(values) for name, values in _TEXT_VALUES.items()}
        random = np.random.default_rng(seed)
        local_hours = np.arange(24)[:, None] + _UTC_OFFSETS
        self._country_weights = compute_zipf_weights(16) * (1.2 + np.cos((local_hours - 19) * np.pi / 12))
        day_rates = np.linspace(1, 1.3, _DAY_COUNT) * np.where(np.arange(_DAY_COUNT) % 7 >= 5, 1.2, 1)
        minute_rates = np.outer(day_rates, self._country_weights.sum(axis=1)).ravel().repeat(60)
        minute_rates[::60] *= 1.8  # Hourly budgets are released in the first minute.
        self._arrivals = ArrivalCurve(minute_rates, _DAY_COUNT * 24, total_row_count)
        self._campaign_hours = random.integers(8, 45, _SLOT_COUNT) * 24
        self._campaign_ids = 40_000 + random.choice(90_000, _CAMPAIGN_COUNT, replace=False)
        self._campaign_prices = random.lognormal(0, 0.45, _CAMPAIGN_COUNT)
        self._slot_advertisers = draw_zipf_indices(random, _ADVERTISER_COUNT, _SLOT_COUNT, 0.8)
        self._slot_publishers = draw_zipf_indices(random, _PUBLISHER_COUNT, 8 * _SLOT_COUNT).reshape(-1, 8)
        self._publisher_prices = random.lognormal(0, 0.5, _PUBLISHER_COUNT)
        self._publisher_formats = random.dirichlet([2, 0.8, 0.7, 0.3, 0.08], _PUBLISHER_COUNT)
        self._publisher_devices = random.dirichlet([3, 1.2, 0.5, 0.15], _PUBLISHER_COUNT)
        overbid_ids = self._campaign_ids[self._find_campaigns(_OVERBID_SLOTS, np.array(_OVERBID_HOURS[0]))]
        start_us, end_us = map(convert_hours_to_us, _OVERBID_HOURS)
        self.profile = DataProfile(
            incidents=(Incident(tuple(overbid_ids.tolist()), start_us, end_us),),
            three_way_interactions=(Interaction((("latency_ms", 120), ("bid_cpm", 2)), "spend_usd"),),
            time_bucket_unit="day",
            identifier_columns=("auction_id", "user_id", "campaign_id", "creative_id"),
        )

    def generate_first_period(self, row_indices: np.ndarray) -> pa.Table:
        random = RandomColumns(self.seed, row_indices)
        logged_hours = self._arrivals.compute_hours(row_indices)
        lag_hours = np.where(random.draw_uniform() < 0.02, 3, 0.0005) * random.draw_lognormal(1)
        hours = logged_hours - np.minimum(lag_hours, logged_hours * random.draw_uniform())
        columns = {
            "bid_time": START_TIME_US + (hours * HOUR_US).astype(np.int64) // 1000 * 1000,
            "logged_at": START_TIME_US + (logged_hours * HOUR_US).astype(np.int64),
            "billing_date": START_TIME_US + ((hours - 5) // 24).astype(np.int64) * DAY_US,  # New York's date.
            "auction_id": 7 * 10**14 + 16 * row_indices + random.draw_zipf(16),
        }
        self._add_requests(columns, random, hours)
        self._add_auctions(columns, random, hours)
        _add_engagement(columns, random, hours)
        return build_table(self.schema, self.dictionaries, columns)

    def _find_campaigns(self, slots: np.ndarray, hours: np.ndarray) -> np.ndarray:
        return slots * _CAMPAIGNS_PER_SLOT + (hours // self._campaign_hours[slots]).astype(np.int64)

    def _add_requests(self, columns: Columns, random: RandomColumns, hours: np.ndarray) -> None:
        slots = random.draw_zipf(_SLOT_COUNT, 0.95)
        is_targeted = random.draw_uniform() < 0.55
        targeted_publishers = self._slot_publishers[slots, random.draw_zipf(8)]
        publishers = np.where(is_targeted, targeted_publishers, random.draw_zipf(_PUBLISHER_COUNT, 1.1))
        countries = random.draw_category(self._country_weights, hours.astype(np.int64) % 24)
        devices = random.draw_category(self._publisher_devices, publishers)
        is_apple = random.draw_uniform() < 0.33 * _COUNTRY_PRICES[countries]
        has_consent = random.draw_uniform() < np.where(_UTC_OFFSETS[countries] == 1, 0.6, 0.93) - 0.3 * is_apple
        user_ranks = (_USER_COUNT / 16 * random.draw_uniform() ** 3).astype(np.int64) * 16 + countries
        versions = np.maximum(4 + (hours - 60 * random.draw_lognormal(1.1)) // 168, 0)
        columns.update(
            slot=slots,
            publisher=publishers,
            ad_format=random.draw_category(self._publisher_formats, publishers),
            advertiser=self._slot_advertisers[slots],
            industry=self._slot_advertisers[slots] % 9,
            exchange=(publishers + random.draw_zipf(3, 2)) % 7,
            country=countries,
            city=np.ma.array(120 * countries + random.draw_zipf(120), mask=~has_consent),
            device_type=devices,
            operating_system=np.where(devices == _TV, 4, 2 * (devices == _DESKTOP) + is_apple),
            app_version=np.ma.array(versions, mask=devices == _DESKTOP),
            deal_code=np.ma.array((7 * slots + publishers) % 300, mask=~is_targeted | (slots % 6 != 2)),
            has_consent=has_consent,
            user_id=np.ma.array((user_ranks + 1) * 2_654_435_761 % 2**40, mask=~has_consent),
            page_position=1 + random.draw_zipf(10, 1.4),
        )

    def _add_auctions(self, columns: Columns, random: RandomColumns, hours: np.ndarray) -> None:
        slots, formats, exchanges = columns["slot"], columns["ad_format"], columns["exchange"]
        campaigns = self._find_campaigns(slots, hours)
        quality = (
            random.draw_lognormal(0.6) * np.where(columns["has_consent"], 1, 0.6) / columns["page_position"] ** 0.4
        )
        list_cents = 150 * _FORMAT_PRICES[formats] * self._publisher_prices[columns["publisher"]]
        market_cents = list_cents * _COUNTRY_PRICES[columns["country"]] * (1 + hours / 4000)
        floors = (list_cents // 100 * 25).astype(np.int64) * (exchanges != 5)
        # Every fifth slot bids a fixed price.
        bids = self._campaign_prices[campaigns] * np.where(slots % 5 == 3, 250, market_cents * quality)
        bids *= np.where(np.isin(slots, _OVERBID_SLOTS) & is_during(hours, _OVERBID_HOURS), 10, 1)
        bids = np.ceil(bids).astype(np.int64)
        rival_bids = np.ceil(market_cents * random.draw_lognormal(0.7)).astype(np.int64)
        rival_bids *= np.ma.getmaskarray(columns["deal_code"])
        latencies = (12 + 5 * exchanges) * random.draw_lognormal(0.3) * random.draw_uniform() ** -0.45
        latencies = np.minimum(latencies, 5000).astype(np.int64)
        losses = np.array([latencies > 120, bids < floors, bids <= rival_bids])
        is_won = losses.sum(axis=0) == 0
        is_first_price = (exchanges >= 4) | ((exchanges == 0) & (hours >= _FIRST_PRICE_HOUR))
        paid_cents = np.where(is_first_price, bids, np.maximum(floors, rival_bids + 1))
        fee_rates = np.array([0.08, 0.12, 0.15, 0.2])[np.searchsorted([5, 40, 150], columns["advertiser"])]
        columns.update(
            campaign_id=self._campaign_ids[campaigns],
            creative_id=2_000_000 + 12 * campaigns + random.draw_zipf(12, 1.5),
            predicted_click_rate=np.minimum(_FORMAT_CLICK_RATES[formats] * quality, 1).astype(np.float32).astype(float),
            floor_cpm=floors,
            bid_cpm=bids,
            paid_cpm=np.ma.array(paid_cents, mask=~is_won),
            latency_ms=latencies,
            is_won=is_won,
            loss_reason=np.ma.array(losses.argmax(axis=0), mask=is_won),
            fee_rate=fee_rates,
            spend_usd=is_won * paid_cents * (1 + fee_rates) / 100_000,
        )


def _add_engagement(columns: Columns, random: RandomColumns, hours: np.ndarray) -> None:
    is_won, is_video = columns["is_won"], columns["ad_format"] == _VIDEO
    is_bot = random.draw_uniform() < np.where((columns["publisher"] == 3) & is_during(hours, _FRAUD_HOURS), 0.7, 0.01)
    is_clicked = is_won & (random.draw_uniform() < np.where(is_bot, 0.4, columns["predicted_click_rate"]))
    is_converted = is_clicked & ~is_bot & (random.draw_uniform() < 0.15)
    order_cents = 900 * (1 + columns["industry"]) * random.draw_lognormal(0.7) * random.draw_uniform() ** -0.55
    video_lengths = np.array([15, 30, 6, 15, 60])[columns["creative_id"] % 5]
    view_seconds = np.where(is_video, 9, 2.5) * random.draw_lognormal(1.3) / columns["page_position"] * ~is_bot
    view_seconds = np.round(np.minimum(view_seconds, np.where(is_video, video_lengths, 3600)), 1)
    is_unmeasured = ~is_won | (columns["device_type"] == _TV) | is_during(hours, _UNMEASURED_HOURS)
    fraud_odds = np.where(is_bot, 6, 0.04) * random.draw_lognormal(1.2)
    columns.update(
        is_clicked=is_clicked,
        order_value=np.ma.array(order_cents.astype(np.int64) // 100 * 100 + 99, mask=~is_converted),
        video_length_s=np.ma.array(video_lengths, mask=~is_video),
        view_seconds=np.ma.array(view_seconds, mask=is_unmeasured),
        is_viewable=np.ma.array(view_seconds >= 1 + is_video, mask=is_unmeasured),
        fraud_score=(fraud_odds / (1 + fraud_odds)).astype(np.float32).astype(float),
    )
