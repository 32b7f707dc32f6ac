"""The column type that values without a declared type imply: those of CSV, JSON and directory names."""

import math
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_types import ColumnType
from draftmark.ingest.decoding.blocks import TextKind
from draftmark.ingest.decoding.limits import make_input_error
from draftmark.ingest.decoding.notation import Notation, describe_option
from draftmark.ingest.decoding.numbers import NUMBER_PATTERNS, remove_grouping
from draftmark.ingest.decoding.timestamps import match_timestamp, parse_timestamp
from draftmark.ingest.decoding.values import trim_values, try_cast

_SAMPLE_SIZE = 1_000
DOUBLE_DIGIT_COUNT = 15  # A double identifies every decimal number with this many digits.
_ANY_NUMBER_PATTERN = "|".join(NUMBER_PATTERNS.values())
_AMOUNT_PATTERN = r"^[-(]?([$€£¥] ?-?[\d.,]*\d\)?|[\d.,]*\d ?[$€£¥%)-])$"
_MISSING_PATTERN = r"(?i)^(#?n/?a|null|none|[-+]?nan|[-+]?inf|[-+]?infinity|\\N|-|0000-00-00.*)$"
_IDENTIFIER_PATTERN = r"^(0\d|\+(\d ?){7,}$)"  # Postal codes and telephone numbers, which are also numbers.
_ADDRESS_PATTERN = r"^\d{1,3}(\.(1\d\d|2[0-4]\d|25[0-5])){3}$"  # IP addresses that are also grouped numbers.
_CODE_PATTERN = r"^[\w/.#-]*\d[\w/.#-]*$"
_DATE_NOTATIONS = (Notation(date_order="dmy"), Notation(date_order="mdy"))


def _has_match(values: pa.Array, pattern: str) -> bool:
    return pc.match_substring_regex(values, pattern).true_count > 0


def _drop_missing(values: pa.Array) -> pa.Array:
    values = trim_values(values).drop_null()
    return values.filter(pc.invert(pc.match_substring_regex(values, _MISSING_PATTERN)))


def infer_decimal_mark(columns: dict[str, pa.Array], notation: Notation) -> None:
    """Set `notation.decimal` from the columns whose first values are all numbers under only one decimal mark."""
    names: dict[str, str] = {}
    for name, values in columns.items():
        sample = _drop_missing(values.slice(0, _SAMPLE_SIZE))
        marks = [
            mark for mark, item in NUMBER_PATTERNS.items() if not pc.match_substring_regex(sample, item).false_count
        ]
        if len(marks) == 1:
            names.setdefault(marks[0], name)
        elif marks and notation.delimiter == "comma" and _has_match(sample, r"\."):
            names.setdefault("either", name)
    # A comma-separated file with decimal points has commas only in text, such as the list "8,10".
    if "point" in names and ("comma" not in names or notation.delimiter == "comma"):
        notation.decimal = "point"
    elif list(names) == ["comma"]:
        notation.decimal = "comma"
    elif "comma" in names:
        raise make_input_error(
            f'either column "{names.get("point") or names["either"]}" has decimal points or column "{names["comma"]}" '
            f"has decimal commas; {describe_option('decimal', 'point|comma')}"
        )


@dataclass
class TextEvidence:
    """Value counts by apparent type. The majority decides, so that one bad value is refused and not made TEXT."""

    counts: Counter[ColumnType] = field(default_factory=Counter)
    bounds: tuple[float, float] = (math.inf, -math.inf)  # Of the numbers.
    has_missing_values: bool = False
    has_fractions: bool = False
    has_number_codes: bool = False
    has_exponent_codes: bool = False  # 12E3 is a number only beside numbers with fractions.
    inexact_number: str | None = None  # One whose digits a double does not keep.
    has_times: bool = False
    has_time_zones: bool = False
    has_short_years: bool = False
    has_date_codes: bool = False
    invalid_date_orders: set[str | None] = field(default_factory=set)
    boolean_spellings: set[str] = field(default_factory=set)
    kinds: set[TextKind] = field(default_factory=set)

    def add_values(self, values: pa.Array, kind: TextKind, notation: Notation) -> None:
        """`values` are valid strings, of which there is at least one and none is NULL."""
        self.kinds.add(kind)
        may_be_number = kind is not TextKind.JSON_STRING
        numbers = try_cast(values, pa.float64()) if may_be_number and notation.decimal != "comma" else None
        if numbers is not None and not pc.is_finite(numbers).false_count:
            self.counts[ColumnType.DOUBLE] += len(values)
            self._add_numbers(values, values, numbers)
            return
        if self._add_iso_timestamps(values):
            return
        encoded = pc.value_counts(values)
        texts, counts = pc.utf8_trim_whitespace(encoded.field(0)), encoded.field(1)

        def take_matches(pattern: str, column_type: ColumnType | None) -> pa.Array:
            nonlocal texts, counts
            is_match = pc.match_substring_regex(texts, pattern)
            matches = texts.filter(is_match)
            if column_type and len(matches):
                self.counts[column_type] += pc.sum(counts.filter(is_match)).as_py()
            texts, counts = texts.filter(pc.invert(is_match)), counts.filter(pc.invert(is_match))
            return matches

        self.has_missing_values |= len(take_matches(f"^$|{_MISSING_PATTERN}", None)) > 0
        if may_be_number:
            self.boolean_spellings.update(take_matches("^((?i:true|false)|t|f)$", ColumnType.BOOLEAN).to_pylist())
            matches = take_matches(NUMBER_PATTERNS.get(notation.decimal or "", _ANY_NUMBER_PATTERN), ColumnType.DOUBLE)
            if len(matches):
                self.has_number_codes |= not pc.match_substring_regex(matches, _ADDRESS_PATTERN).false_count
                normalized = remove_grouping(matches, notation) if notation.decimal else _normalize_either_mark(matches)
                self._add_numbers(matches, normalized, try_cast(normalized, pa.float64()))
            take_matches(_AMOUNT_PATTERN, ColumnType.DOUBLE)  # Validation refuses them, and names the sign.
            self.has_number_codes = self.has_number_codes or _has_match(texts, _CODE_PATTERN)
        self._add_other_texts(texts, counts)

    def choose_type(self) -> ColumnType | None:
        """Return None if every value is missing."""
        counts = +self.counts
        if not counts:
            return None
        # A JSON string is text, unless it is a date, for which JSON has no type.
        is_string = TextKind.JSON_STRING in self.kinds
        is_mixed_json = len(counts) > 1 and self.kinds <= {TextKind.JSON_STRING, TextKind.JSON_LITERAL}
        majority_type, majority_count = counts.most_common(1)[0]
        if 2 * majority_count <= counts.total() or is_mixed_json:
            return ColumnType.TEXT
        if majority_type is ColumnType.TIMESTAMP:
            is_doubtful = is_string or len(counts) > 1 or len(self.invalid_date_orders) > 1
            if not (self.has_date_codes or (self.has_short_years and is_doubtful)):
                return ColumnType.TIMESTAMP if self.has_times else ColumnType.DATE
        if majority_type is ColumnType.BOOLEAN and len(counts) == 1 and self.boolean_spellings not in ({"t"}, {"f"}):
            return ColumnType.BOOLEAN
        has_codes = self.has_number_codes or (self.has_exponent_codes and not self.has_fractions)
        has_codes |= self.has_fractions and self.kinds == {TextKind.DIRECTORY_NAME}  # version=1.10 is not version=1.1.
        if majority_type is ColumnType.DOUBLE and not has_codes:
            return ColumnType.DOUBLE if self.has_fractions else ColumnType.BIGINT
        return ColumnType.TEXT

    def _add_numbers(self, texts: pa.Array, normalized: pa.Array, numbers: pa.Array | None) -> None:
        self.has_number_codes = self.has_number_codes or _has_match(texts, _IDENTIFIER_PATTERN)
        if not self.has_fractions and _has_match(normalized, "[.,eE]"):
            self.has_exponent_codes = True
            self.has_fractions = TextKind.JSON_LITERAL in self.kinds or _has_match(normalized, "[.,]|[eE][-+]|^-.*[eE]")
        if numbers is None:
            return
        self.add_bounds(numbers)
        if not self.has_fractions and max(map(abs, self.bounds)) >= 2**63:
            self.has_number_codes |= try_cast(normalized, pa.int64()) is None
        self.inexact_number = self.inexact_number or _find_inexact_number(normalized, numbers)

    def add_bounds(self, numbers: pa.Array) -> None:
        low, high = (bound.as_py() for bound in pc.min_max(numbers).values())
        self.bounds = min(self.bounds[0], low), max(self.bounds[1], high)

    def _add_iso_timestamps(self, values: pa.Array) -> bool:
        for data_type in (pa.date32(), pa.timestamp("us"), pa.timestamp("us", "UTC")):
            if try_cast(values, data_type) is not None:
                self.counts[ColumnType.TIMESTAMP] += len(values)
                self.has_times |= data_type != pa.date32()
                self.has_time_zones |= data_type == pa.timestamp("us", "UTC")
                return True
        return False

    def _add_other_texts(self, texts: pa.Array, counts: pa.Array) -> None:
        """A sample decides between text and timestamps. Only every value can show that none has a time of day."""
        for step in (max(1, len(texts) // _SAMPLE_SIZE), 1):
            is_timestamp = pa.array(map(self._add_timestamp, texts[::step].to_pylist()), pa.bool_())
            if step == 1 or self.has_times or not is_timestamp.true_count:
                break
        for column_type, mask in ((ColumnType.TIMESTAMP, is_timestamp), (ColumnType.TEXT, pc.invert(is_timestamp))):
            self.counts[column_type] += step * pc.sum(counts[::step].filter(mask), min_count=0).as_py()

    def _add_timestamp(self, text: str) -> bool:
        """Return whether `text` has the form of a date or a timestamp."""
        match = None if text.isdigit() else match_timestamp(text)
        if match is None:
            return False
        if match["zone_name"]:  # Validation refuses a zone that is ambiguous, and names the cause.
            text = text[: match.start("zone_name")].rstrip()
        invalid_orders = {notation.date_order for notation in _DATE_NOTATIONS}
        for notation in _DATE_NOTATIONS:
            with suppress(ValueError):
                parse_timestamp(text, notation)
                invalid_orders.remove(notation.date_order)
        self.invalid_date_orders |= invalid_orders
        # 2027-02-30 is a bad date, which validation refuses. 4711-20-05 is a code.
        self.has_date_codes |= len(invalid_orders) > 1 and not 1900 <= int(match["year"]) < 2100
        self.has_short_years |= len(match["year"]) == 2
        self.has_times |= match["hour"] is not None
        self.has_time_zones |= bool(match["zone"] or match["sign"] or match["zone_name"])
        return len(invalid_orders) < 2


def _normalize_either_mark(texts: pa.Array) -> pa.Array:
    """Read each number by its own decimal mark. 1,234 and 1.234 count as fractions, which they may turn out to be."""
    is_point, is_comma = (pc.match_substring_regex(texts, pattern) for pattern in NUMBER_PATTERNS.values())
    has_decimal_comma = pc.and_(is_comma, pc.or_(pc.invert(is_point), pc.match_substring(texts, ",")))
    return pc.if_else(has_decimal_comma, *(remove_grouping(texts, Notation(mark)) for mark in ("comma", "point")))


def _find_inexact_number(texts: pa.Array, numbers: pa.Array) -> str | None:
    """Return a text that is not its double in the shortest form, or rounded to as many digits as the text has."""
    is_long = pc.greater(pc.binary_length(texts), DOUBLE_DIGIT_COUNT)
    texts = texts.filter(is_long)
    for text in texts.filter(pc.not_equal(texts, numbers.filter(is_long).cast(pa.string()))).to_pylist():
        digit_count = len(text.lower().partition("e")[0].replace(".", "").strip("+-0"))
        if digit_count <= DOUBLE_DIGIT_COUNT or not 0 < abs(number := float(text)) < math.inf:
            continue
        if Decimal(text) not in (Decimal(f"{number:.{digit_count}g}"), Decimal(repr(number))):
            return text
    return None
