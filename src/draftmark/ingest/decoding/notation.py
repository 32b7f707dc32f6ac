"""How one file spells its values."""

from dataclasses import dataclass
from typing import Literal


@dataclass
class Notation:
    """The conventions of one file. A field that is None is set by the first value that admits only one reading."""

    decimal: Literal["point", "comma"] | None = None
    date_order: Literal["dmy", "mdy"] | None = None
    empty_rows: Literal["skip", "keep"] | None = None
    null: str | None = None
    epoch_unit: Literal["s", "ms", "us"] | None = None
    encoding: str = "utf-8"
    # Semicolon-separated files usually come from locales in which "1.234" means 1234.
    is_decimal_point_assumed: bool = True

    @property
    def has_decimal_point(self) -> bool:
        return self.decimal == "point" or (self.decimal is None and self.is_decimal_point_assumed)


def describe_option(name: str, values: str) -> str:
    return f"pass --{name} {values} to draftmark load, or the Content-Type parameter {name}"
