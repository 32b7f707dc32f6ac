"""The benchmark data sets by name."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

import msgspec

from draftmark.bench.flights import FlightsGenerator
from draftmark.bench.freight import FreightGenerator
from draftmark.bench.generator import RowGenerator
from draftmark.bench.payments import PaymentGenerator
from draftmark.bench.wide import WideGenerator

GENERATORS: dict[str, Callable[[int, int], RowGenerator]] = {
    "freight": FreightGenerator,
    "payments": PaymentGenerator,
    "wide": WideGenerator,
    "flights": FlightsGenerator,
}


def create_generator(
    name: str, seed: int, total_row_count: int, placement: Literal["key", "arrival"] = "key"
) -> RowGenerator:
    generator = GENERATORS[name](seed, total_row_count)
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
