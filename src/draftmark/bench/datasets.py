"""The benchmark data sets by name."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Literal

import msgspec

from draftmark.bench.ad_bids import AdBidGenerator
from draftmark.bench.attack_tables import ATTACK_TABLES
from draftmark.bench.cdn_requests import CdnRequestGenerator
from draftmark.bench.flights import create_flights_generator
from draftmark.bench.freight import FreightGenerator, ManyToManyGenerator
from draftmark.bench.generator import RowGenerator
from draftmark.bench.lineitem import create_lineitem_generator
from draftmark.bench.mobile_usage import MobileUsageGenerator
from draftmark.bench.payments import PaymentGenerator
from draftmark.bench.shipments import ShipmentGenerator
from draftmark.bench.wide import WideGenerator

SHIPMENT_GROUP_COLUMNS = {
    "shipments_2": ("lane", "carrier"),
    "shipments_3": ("lane", "carrier", "event_type"),
    "shipments_4": ("lane", "carrier", "event_type", "customer_id"),
}
GENERATORS: dict[str, Callable[[int, int], RowGenerator]] = {
    "freight": FreightGenerator,
    "payments": PaymentGenerator,
    "wide": WideGenerator,
    "many_to_many": ManyToManyGenerator,
    **{name: partial(ShipmentGenerator, name, columns) for name, columns in SHIPMENT_GROUP_COLUMNS.items()},
    "ad_bids": AdBidGenerator,
    "cdn_requests": CdnRequestGenerator,
    "mobile_usage": MobileUsageGenerator,
    "lineitem": create_lineitem_generator,
    "flights": create_flights_generator,
    **{name: partial(table.create_generator, name) for name, table in ATTACK_TABLES.items()},
}


def create_generator(
    name: str, seed: int, total_row_count: int, placement: Literal["key", "arrival"] = "key"
) -> RowGenerator:
    """A table without group columns is always placed by arrival."""
    generator = GENERATORS[name](seed, total_row_count)
    if generator.schema.group_columns:
        generator.schema = msgspec.structs.replace(generator.schema, placement=placement)
    return generator


@dataclass(frozen=True)
class DatasetSpec:
    """Identifies a data set, so that every process and host generates the same rows."""

    name: str
    seed: int
    total_row_count: int
    placement: Literal["key", "arrival"] = "key"

    def create_generator(self) -> RowGenerator:
        return create_generator(self.name, self.seed, self.total_row_count, self.placement)
