"""A skewed feed of shipment events, and three dimension tables.

Each shipment has up to five events. The feed has 1.5% exact duplicates, 3% cost corrections, 4% late events and one
carrier with a two-day delay incident.
"""

import numpy as np
import pandas as pd

START_TIME = np.datetime64("2026-12-12T00:00:00", "s")
DAY_COUNT = 28
LANE_COUNT, CARRIER_COUNT, CUSTOMER_COUNT = 1500, 40, 60_000
DEFINITION = """
CREATE TABLE events (
    event_id BIGINT, version SMALLINT, shipment_id BIGINT, event_time TIMESTAMP, event_type TEXT, lane TEXT,
    carrier TEXT, service TEXT, customer_id BIGINT, promised_time TIMESTAMP, weight_kg DOUBLE PRECISION,
    cost_usd NUMERIC(12, 2), delay_minutes INTEGER
) WITH (time_column = 'event_time', group_columns = 'lane,carrier,event_type,service')
"""
EVENT_TYPES = ["booked", "picked_up", "in_transit", "out_for_delivery", "delivered"]
SERVICES = np.array(["standard", "express", "economy", "reefer"])


def draw_zipf(generator, value_count, exponent, row_count):
    weights = 1 / np.arange(1, value_count + 1) ** exponent
    return generator.choice(value_count, row_count, p=weights / weights.sum())


def build_dimensions(generator):
    regions = np.array(["midwest", "south", "west", "northeast", "canada", "mexico"])
    lanes = pd.DataFrame({"lane": [f"L{index:04d}" for index in range(LANE_COUNT)]})
    lanes["origin_region"] = generator.choice(regions, LANE_COUNT)
    lanes["distance_km"] = generator.integers(80, 3500, LANE_COUNT)
    carriers = pd.DataFrame({"carrier": [f"C{index:02d}" for index in range(CARRIER_COUNT)]})
    carriers["tier"] = generator.integers(1, 4, CARRIER_COUNT)
    customers = pd.DataFrame({"customer_id": np.arange(CUSTOMER_COUNT)})
    customers["customer_name"] = [f"Customer {index}" for index in range(CUSTOMER_COUNT)]
    customers["industry"] = generator.choice(["retail", "auto", "food", "pharma", "steel", "paper"], CUSTOMER_COUNT)
    return lanes, carriers, customers


def build_events(generator, lanes, count):
    lane = draw_zipf(generator, LANE_COUNT, 1.0, count)
    carrier = (draw_zipf(generator, CARRIER_COUNT, 1.1, count) + lane % 3) % CARRIER_COUNT
    customer = draw_zipf(generator, CUSTOMER_COUNT, 0.95, count)
    service = generator.choice(4, count, p=[0.62, 0.2, 0.15, 0.03])
    day_weights = np.array([0.35, 0.25, 1, 1.1, 1.05, 1, 0.9] * 4)
    day = generator.choice(DAY_COUNT, count, p=day_weights / day_weights.sum())
    booked_s = day * 86400 + (generator.normal(15, 4, count) % 24 * 3600).astype(int)
    distance = lanes["distance_km"].to_numpy()[lane]
    weight = np.round(generator.lognormal(5.5, 1.2, count).clip(1, 24000), 1)
    cost = (40 + weight**0.8 * distance * 0.002) * np.array([1, 1.7, 0.8, 1.5])[service]
    cost = np.round(cost * generator.lognormal(0, 0.2, count), 2)
    planned_s = (distance / 55 + 14) * 3600
    delay_s = generator.normal(-150, 110, count) * 60 + (generator.random(count) < 0.04) * generator.exponential(
        50000, count
    )
    delay_s += ((carrier == 7) & (day >= 22) & (day < 24)) * 4 * 3600
    last_stage = generator.choice([0, 1, 4], count, p=[0.04, 0.01, 0.95])
    frames = []
    for stage, fraction in enumerate([0, 0.1, 0.5, 0.9, 1]):
        event_s = booked_s + (fraction * (planned_s + delay_s)).astype(int)
        selected = np.flatnonzero((last_stage >= stage) & (event_s < DAY_COUNT * 86400))
        is_delivered = stage == 4
        frames.append(
            pd.DataFrame(
                {
                    "event_id": selected * 8 + stage,
                    "version": np.int16(1),
                    "shipment_id": selected,
                    "event_time": START_TIME + event_s[selected],
                    "event_type": pd.Categorical.from_codes(np.full(len(selected), stage), EVENT_TYPES),
                    "lane": pd.Categorical.from_codes(lane[selected], lanes["lane"]),
                    "carrier": pd.Categorical.from_codes(
                        carrier[selected], [f"C{i:02d}" for i in range(CARRIER_COUNT)]
                    ),
                    "service": pd.Categorical.from_codes(service[selected], SERVICES),
                    "customer_id": customer[selected],
                    "promised_time": START_TIME + (booked_s + planned_s.astype(int))[selected],
                    "weight_kg": weight[selected],
                    "cost_usd": cost[selected] if is_delivered else np.nan,
                    "delay_minutes": np.round(delay_s[selected] / 60) if is_delivered else np.nan,
                }
            )
        )
    delivered = frames[4].sample(frac=0.03, random_state=1)
    frames.append(delivered.assign(version=np.int16(2), cost_usd=(delivered["cost_usd"] * 1.25).round(2)))
    events = pd.concat(frames, ignore_index=True)
    events = pd.concat([events, events.sample(frac=0.015, random_state=2)], ignore_index=True)
    is_late = (generator.random(len(events)) < 0.04) | (events["version"] == 2)
    lag_s = (is_late * generator.exponential(86400, len(events))).astype("timedelta64[s]")
    return events.iloc[np.argsort((events["event_time"] + lag_s).to_numpy())]
