"""Finds the rows of a delimited file that hold the sum or the mean of other rows, as spreadsheets export them.

A *marker* is a property that sets a few rows apart: a label such as "Total", an empty field, or a position at either
end of the file. The numbers of those rows are compared with the rows before and after them. The *score* of a match is
about the number of decimal digits that would have to agree by chance, and a weaker marker needs a higher score.
journal/total-rows.md has the measured rates of errors.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.ingest.decoding.blocks import TextKind, get_text_kind
from draftmark.ingest.decoding.limits import make_input_error
from draftmark.ingest.decoding.names import match_columns
from draftmark.ingest.decoding.notation import describe_option

_SUM_WORDS = (
    r"(?:sub|sous|grand|gran|del)?[- ]?tota(?:l|ls|le|li|les|is|ux|al|lt)|sum|sums|summe|summa|suma|soma|somma|somme|"
    r"(?:zwischen|gesamt|teil)(?:summe|ergebnis)|gesamt|insgesamt|ergebnis|eindtotaal|razem|łącznie|ogółem|celkem|"
    r"součet|spolu|összesen|yhteensä|i alt|toplam|ukupno|skupaj|jumlah|tổng|итого?|всего|сумма|разом|всього|σύνολο"
)
_MEAN_WORDS = (
    r"average|avg|mean|mittelwert|durchschnitt|moyenne|promedio|m[eé]dia|gemiddelde|średnia|průměr|medel|среднее"
)
_UNSPACED_WORDS = "平均|평균|[合小総总總][计計]|합계|소계|총계|المجموع|الإجمالي|סה.?כ|कुल|รวม"
_SEPARATOR = "[ -@\u00a0]"  # RE2 compiles a pattern for each call, and takes milliseconds for a Unicode class.
_WORDS = f"(?:{_SUM_WORDS}|{_MEAN_WORDS})"
_LABEL_PATTERN = f"(?i)(?:^|{_SEPARATOR}){_WORDS}(?:$|{_SEPARATOR})|{_UNSPACED_WORDS}|^(?:all|overall)$"
_WHOLE_LABEL_PATTERN = f"(?i)^{_SEPARATOR}*(?:{_WORDS}|{_UNSPACED_WORDS}){_SEPARATOR}*$"

_MAX_MEASURE_COUNT = 64  # The number columns that are compared.
_MAX_OTHER_COLUMN_COUNT = 8
_MAX_MARKED_ROW_COUNT = 100  # Subtotals occur throughout a file, so the first ones suffice.
_HEAD_ROW_COUNT = 1
_TAIL_ROW_COUNT = 5  # A total can precede other statistics and notes.
_SAMPLE_ROW_COUNT = 64
_UNITS = 10.0 ** -np.arange(9)
_MIN_ROUNDED_SCORE = 2.0  # Of a sum that agrees only within the rounding of its terms.
_EVENT_PENALTY = 2.0  # Of a row with a date.
_MISMATCH_PENALTY = 0.6  # Of each number of a labelled row that is no sum or mean. A total has few, such as ratios.
_MAX_MISMATCH_PENALTY = 3.0
_LEVEL_COUNTS = (2, 3, 4)  # A compact pivot table has unlabelled subtotals, so its rows add up to a multiple.
_LEVEL_PENALTY = 2.0


class _TotalEvidence(NamedTuple):
    min_score: float
    mean_penalty: float = np.inf  # A mean is a likely value, and is often written in place of a missing one.
    is_labelled: bool = False


_LABEL_EDGE = _TotalEvidence(0.25, mean_penalty=1.0, is_labelled=True)  # The first or last row is among them.
_LABEL = _TotalEvidence(1.0, mean_penalty=1.0, is_labelled=True)
_BLANK_EDGE = _TotalEvidence(1.3, mean_penalty=2.0)  # A header or footer of rows that have only numbers.
_BLANK = _TotalEvidence(2.9)
_NULL = _TotalEvidence(3.0)  # In one column.
_EDGE = _TotalEvidence(3.5)


class _Rows(NamedTuple):
    """The last axis of `values` and `prefixes` is the measure."""

    indices: np.ndarray
    row_numbers: np.ndarray
    is_event: np.ndarray  # Whether the row has a value in every date and timestamp column, and there is one.
    values: np.ndarray  # NaN for NULL.
    prefixes: np.ndarray  # The moments of all earlier rows; see `_compute_moments`.

    def select_rows(self, selection: slice | np.ndarray) -> "_Rows":
        return _Rows(*(each[selection] for each in self))


@dataclass
class _Marker:
    row_count: int = 0
    parts: list[_Rows] = field(default_factory=list)  # The first rows.


def _concatenate_rows(parts: Sequence[_Rows]) -> _Rows:
    return _Rows(*map(np.concatenate, zip(*parts, strict=True)))


def _compute_moments(values: np.ndarray) -> np.ndarray:
    """Return along axis -2: each value, its magnitude, 1 unless it is NULL, and 1 unless it is NULL or 0."""
    is_valid = ~np.isnan(values)
    terms = np.where(is_valid, values, 0)
    return np.stack([terms, np.abs(terms), is_valid, terms != 0], axis=-2)


def _find_units(values: np.ndarray) -> np.ndarray:
    """Return the largest power of ten up to 1 of which each value is a multiple."""
    scaled = np.nan_to_num(values)[..., None] / _UNITS
    is_multiple = np.abs(scaled - np.rint(scaled)) <= 1e-13 * np.abs(scaled)
    return np.where(is_multiple.any(axis=-1), _UNITS[is_multiple.argmax(axis=-1)], _UNITS[-1])


def _match_labels(values: pa.ChunkedArray, pattern: str) -> np.ndarray:
    array = values.chunk(0)
    matches = pc.match_substring_regex(array.dictionary, pattern)
    if not matches.true_count:
        return np.zeros(len(array), bool)
    return matches.take(array.indices).fill_null(False).to_numpy(zero_copy_only=False)


def _is_unique_label(values: pa.ChunkedArray, index: int) -> bool:
    """A value that repeats is a category, such as "media"."""
    is_label, codes = _match_labels(values, _WHOLE_LABEL_PATTERN), values.chunk(0).indices
    return bool(is_label[index]) and pc.equal(codes, codes[index]).true_count == 1


class TotalRowDetector:
    """Its memory does not grow with the file."""

    def __init__(self, schema: TableSchema) -> None:
        self._schema = schema
        self._measure_names: list[str] = []
        self._row_count = 0
        self._moments = np.empty(0)  # Of all rows.
        self._sample = np.empty(0)
        self._edges: _Rows | None = None
        self._markers: dict[str, _Marker] = {}
        self._unlabelled_null_counts: dict[str, int] = {}
        self._last_index = self._last_row_number = 0  # Of the last row with a number. Notes may follow it.
        self._label_blank_names: list[str] = []  # The NULL columns of that row, if a whole field of it is a label.

    def add_block(self, input_schema: pa.Schema, rows: pa.Table, row_numbers: Sequence[int] | np.ndarray) -> None:
        """`rows` are converted. Only the columns that `input_schema` has from a delimited file count."""
        input_names = [each.name for each in input_schema if get_text_kind(each) is TextKind.UNTYPED]
        if not (input_names and rows.num_rows):
            return
        columns = list(map(self._schema.get_column, match_columns(self._schema, input_names)))
        measures = [each for each in columns if each.storage_type in (StorageType.BIGINT, StorageType.DOUBLE)]
        others = [each for each in columns if each not in measures][:_MAX_OTHER_COLUMN_COUNT]
        measures = measures[:_MAX_MEASURE_COUNT]
        names = [each.name for each in measures]
        if not names or names != (self._measure_names or names):
            return
        self._measure_names = names
        texts = [rows[each.name] for each in others if each.type is ColumnType.TEXT]
        is_null = {each.name: rows[each.name].is_null().to_numpy() for each in (*others, measures[0])}
        is_labelled = np.zeros(rows.num_rows, bool)
        for values in texts:
            is_labelled |= _match_labels(values, _LABEL_PATTERN)
        has_number = np.logical_or.reduce([rows[each.name].is_valid().to_numpy() for each in measures])
        if has_number.any():
            last = rows.num_rows - 1 - int(has_number[::-1].argmax())
            self._last_index, self._last_row_number = self._row_count + last, int(row_numbers[last])
            is_total = is_labelled[last] and any(_is_unique_label(values, last) for values in texts)
            self._label_blank_names = [each.name for each in others if is_total and is_null[each.name][last]]
        for name, mask in is_null.items():
            count = np.count_nonzero(mask & has_number & ~is_labelled)
            self._unlabelled_null_counts[name] = self._unlabelled_null_counts.get(name, 0) + int(count)
        is_blank = np.logical_and.reduce([is_null[each.name] for each in others or measures[:1]])
        masks = {"label": is_labelled, "blank": is_blank} | {f"null {name}": each for name, each in is_null.items()}
        marked = {name: self._count_marked_rows(name, mask) for name, mask in masks.items() if mask.any()}

        edges = np.arange(rows.num_rows)
        edges = np.union1d(edges[:_HEAD_ROW_COUNT], edges[-_TAIL_ROW_COUNT:])
        indices = np.unique(np.concatenate([edges, *marked.values()]))
        times = [is_null[each.name][indices] for each in others if each.storage_type is StorageType.TIMESTAMP]
        is_event = ~np.logical_or.reduce(times) if times else np.zeros(len(indices), bool)
        arrays = [rows[each.name].to_numpy() / 10.0**each.scale for each in measures]
        kept = _Rows(
            indices + self._row_count,
            np.asarray(row_numbers)[indices],
            is_event,
            np.stack([each[indices] for each in arrays], axis=-1),
            self._accumulate_moments(arrays, indices),
        )
        for name, marked_indices in marked.items():
            if len(marked_indices):
                self._markers[name].parts.append(kept.select_rows(np.searchsorted(indices, marked_indices)))
        self._row_count += rows.num_rows
        kept = _concatenate_rows([self._edges, kept] if self._edges else [kept])
        is_edge = (kept.indices < _HEAD_ROW_COUNT) | (kept.indices >= self._row_count - _TAIL_ROW_COUNT)
        self._edges = kept.select_rows(is_edge)

    def _count_marked_rows(self, name: str, mask: np.ndarray) -> np.ndarray:
        """Return the indices of the rows to keep."""
        marker, indices = self._markers.setdefault(name, _Marker()), np.flatnonzero(mask)
        kept_indices = indices[: max(_MAX_MARKED_ROW_COUNT - marker.row_count, 0)]
        marker.row_count += len(indices)
        return kept_indices

    def _accumulate_moments(self, arrays: list[np.ndarray], indices: np.ndarray) -> np.ndarray:
        """Return the moments of the rows before each of `indices`, which start with 0."""
        if not self._row_count:
            self._sample, self._moments = np.empty((0, len(arrays))), np.zeros((4, len(arrays)))
        sample = np.stack([each[: _SAMPLE_ROW_COUNT - len(self._sample)] for each in arrays], axis=-1)
        self._sample = np.concatenate([self._sample, sample])
        runs = np.empty((len(indices), *self._moments.shape))
        with np.errstate(over="ignore", invalid="ignore"):
            for index, values in enumerate(arrays):
                runs[..., index] = np.add.reduceat(_compute_moments(values), indices, axis=1).T
            prefixes = np.cumsum([self._moments, *runs], axis=0)
        self._moments = prefixes[-1]
        return prefixes[:-1]

    def refuse_total_rows(self) -> None:
        """Call it after the last block."""
        if self._edges is None or self._row_count < 2:
            return
        with np.errstate(all="ignore"):
            row_number, description = next(self._find_total_rows(self._edges), (0, ""))
        if description:
            raise make_input_error(
                f"row {row_number} may be a total of other rows, which sums would then count twice: {description}; "
                f"delete such rows, or, if they are data, {describe_option('total-rows', 'keep')}"
            )

    def _find_total_rows(self, edges: _Rows) -> Iterator[tuple[int, str]]:
        for name, marker in self._markers.items():
            rows = _concatenate_rows(marker.parts)
            is_at_edge = rows.indices[-1] < marker.row_count or rows.indices[0] >= self._row_count - marker.row_count
            label = _LABEL_EDGE if rows.indices[0] == 0 or rows.indices[-1] == self._last_index else _LABEL
            evidence = {"label": label, "blank": _BLANK_EDGE if is_at_edge else _BLANK}.get(name, _NULL)
            yield from self._compare_rows(rows, evidence)
        # Most files end here, which keeps the fixed cost of a small batch low.
        earlier, tolerance = edges.prefixes[:, 0], 1 + np.sqrt(self._row_count) + 1e-11 * np.abs(edges.values)
        errors = np.abs([earlier - edges.values, self._moments[0] - earlier - 2 * edges.values]).min(axis=0)
        for index in np.flatnonzero((errors <= tolerance).any(axis=-1) & ~edges.is_event):
            yield from self._compare_rows(edges.select_rows(slice(index, index + 1)), _EDGE)
        for name in self._label_blank_names:
            if not self._unlabelled_null_counts[name]:
                yield self._last_row_number, f'it has such a label, and only such rows have no "{name}"'

    def _compare_rows(self, rows: _Rows, evidence: _TotalEvidence) -> Iterator[tuple[int, str]]:
        """Yield the first of `rows` that matches, if at least half of them do, with `evidence.min_score` in all."""
        is_labelled, is_marked = evidence.is_labelled, evidence is not _EDGE
        own = _compute_moments(rows.values)
        runs = np.concatenate([rows.prefixes, [self._moments]]) - np.concatenate([own[:1] * 0, rows.prefixes + own])
        earlier = np.cumsum(runs, axis=0)
        # For each row: the run before it, the run after it, and all unmarked rows before it and after it.
        sums, magnitudes, counts, term_counts = np.moveaxis(
            np.stack([runs[:-1], runs[1:], earlier[:-1], earlier[-1] - earlier[:-1]]), -2, 0
        )
        values, own_units = rows.values, _find_units(rows.values)
        units = np.minimum(_find_units(self._sample).min(axis=0), own_units)
        multiples = np.rint(np.nan_to_num(self._sample)[:, None] / units).clip(-(2**62), 2**62).astype(np.int64)
        steps = np.maximum(np.gcd.reduce(multiples, axis=0), 1) * units

        errors = np.abs(sums - values)
        rounding = (units * np.sqrt(counts) + own_units / 2 * (own_units < 1)) * ((units < 1) | is_marked)
        is_exact = errors <= units / 2 + 1e-11 * np.abs(values)
        digit_counts = np.log10(np.abs(values) / np.where(is_exact, steps, 2 * rounding))
        is_sum = (values != 0) & (is_exact | ((errors <= rounding) & (digit_counts >= _MIN_ROUNDED_SCORE)))
        # Repeated values are ordinary, so a single term counts only in a labelled copy of all numbers of its row.
        spreads = np.fmax.reduce(self._sample, axis=0) - np.fmin.reduce(self._sample, axis=0)
        is_copy = is_labelled & (is_exact | np.isnan(values)).all(axis=-1, keepdims=True)
        is_copy = is_copy & ((spreads > 0) | (self._row_count == 2))
        is_sum &= (term_counts > 1) | (is_copy & (np.log10(np.abs(values) / units) >= _MIN_ROUNDED_SCORE))
        # An ordinary value is rarely many times the mean magnitude.
        bonus = 2 * np.log10(np.maximum(np.abs(values) * term_counts / magnitudes - 1, 1))
        sum_scores = np.where(is_sum, np.maximum(digit_counts + bonus, _LABEL_EDGE.min_score), 0)
        is_multiple = np.zeros_like(is_sum)
        for level_count in _LEVEL_COUNTS if evidence is _LABEL_EDGE else ():
            is_near = np.abs(sums / level_count - values) <= units / 2 + 1e-11 * np.abs(values)
            is_multiple |= is_near & (term_counts > level_count) & ~is_sum
        sum_scores = np.where(is_multiple, np.maximum(np.log10(np.abs(values) / steps) - _LEVEL_PENALTY, 0), sum_scores)

        is_mean = (counts > 1) & (np.abs(sums / counts - values) <= own_units * 0.501 + 1e-11 * np.abs(values))
        mean_scores = np.log10(spreads / own_units) - evidence.mean_penalty
        scores = np.fmax(sum_scores, np.where(is_mean, mean_scores, 0))

        mismatch_counts = ((counts > 0) & ~np.isnan(values) & ~(is_exact | is_sum | is_mean | is_multiple)).sum(axis=-1)
        penalties = np.log10(1 + mismatch_counts)
        if is_labelled:
            penalties = np.minimum(_MISMATCH_PENALTY * mismatch_counts, _MAX_MISMATCH_PENALTY)
        range_scores = scores.sum(axis=-1) - penalties - _EVENT_PENALTY * rows.is_event
        row_scores = np.maximum(range_scores.max(axis=0), 0)
        matches = np.flatnonzero(row_scores)
        # Among many marked rows, some match by chance.
        is_majority = len(matches) >= max(len(values) / 2, min(len(values), 2))
        if is_majority and row_scores.sum() >= evidence.min_score + np.log10(len(values)):
            index = matches[0]
            best = range_scores[:, index].argmax(), index
            measure = (*best, scores[best].argmax())
            operation = "sum" if is_sum[measure] else "mean" if is_mean[measure] else "sum without subtotals"
            description = (
                f'its "{self._measure_names[measure[-1]]}" is the {operation} of the {counts[measure]:,.0f} '
                f"values {'below' if best[0] % 2 else 'above'} it"
            )
            yield int(rows.row_numbers[index]), description
