"""The kernels that select the points of many point models, block by block, and list or sum them by group."""

from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_kernel
from draftmark.model.query.group_ids import add_digit, find_index
from draftmark.model.query.point_vectors import MASK_BITS, compare_words, count_bits, store_offsets, view_array
from draftmark.model.query.point_words import decode_magnitude, encode_number, read_weights
from draftmark.model.query.search import count_below, count_not_above
from draftmark.model.simd.pointers import add_tuple
from draftmark.model.weights import POSITIVE, evaluate_weight

# Over a group's points: the Horvitz-Thompson sum of a weight, the estimate of its variance, that of its covariance with
# the count, and the plain sum. In place of the last, a stratum has its exact total.
SAMPLED, SQUARES, PRODUCTS, OBSERVED, FIELD_COUNT = range(5)
TOTAL = OBSERVED

# The kinds of steps. Comparisons come first, and clear bits of a block's masks. The others add digits to ids.
COMPARE_CODES, COMPARE_VALUES, LOOK_UP_CODE, SEARCH_VALUE = range(4)

# One point model. The last three fields are the addresses of contiguous arrays, which the caller keeps alive.
SOURCE = np.dtype([(name, "i8") for name in ("row_count", "point_count", "words", "values", "multiplicities")])

_BLOCK_SIZE = 1024
_WORDS_PER_CACHE_LINE = 16
_BIT_OFFSETS = np.array([sorted(range(8), key=lambda bit: ~byte >> bit & 1) for byte in range(256)], np.uint32)


class Scan(NamedTuple):
    base_id: int
    time_column: int
    time_ranges: np.ndarray  # [segment, (low, high)], ascending.
    time_groups: np.ndarray  # [segment]
    steps: np.ndarray  # [step, (kind, row of words, start in `bounds`, stop in `bounds`, offset into `digits`)]
    bounds: np.ndarray
    digits: np.ndarray


class _Source(NamedTuple):
    words: np.ndarray  # [row, point]
    values: np.ndarray  # [column, point]
    multiplicities: np.ndarray


class _Block(NamedTuple):
    masks: np.ndarray  # [(all steps, the current step), point // MASK_BITS]
    points: np.ndarray
    ids: np.ndarray
    multiplicities: np.ndarray
    weights: np.ndarray


@compile_helper
def _open_source(source: np.void) -> _Source:
    shape = source["row_count"], source["point_count"]
    return _Source(
        view_array(source["words"], shape, np.int32),
        view_array(source["values"], shape, np.float64),
        view_array(source["multiplicities"], shape[1:], np.float32),
    )


@compile_helper
def _compare_values(source: _Source, row: int, span: tuple[int, int], bounds: np.ndarray, masks: np.ndarray) -> None:
    """Set the bits of masks[1] of the values in [bounds[0], bounds[1]). A word equal to a bound's needs its value."""
    words, values, low, high = source.words[row], source.values[row], bounds[0], bounds[1]
    first_word, last_word = encode_number(low), encode_number(high)
    is_low_exact = low == -np.inf or 0 < low == decode_magnitude(first_word)
    is_high_exact = 0 < high == decode_magnitude(last_word)
    last_word -= is_high_exact
    for index, first in enumerate(range(span[0], span[1], MASK_BITS)):
        mask, ties = compare_words(words, first, first_word, last_word), 0
        if not is_low_exact:
            ties = compare_words(words, first, first_word, first_word)
        if not is_high_exact:
            ties |= compare_words(words, first, last_word, last_word)
        ties &= masks[0, index]
        while ties:
            bit = ties & -ties
            value = values[np.uint64(first + count_bits(bit - 1))]
            mask, ties = mask ^ bit * ((value < low) | (value >= high)), ties ^ bit
        masks[1, index] |= mask


@compile_helper
def _compare_block(source: _Source, scan: Scan, start: int, stop: int, masks: np.ndarray) -> bool:
    """Set the bits of masks[0] of the points in [start, stop) that pass the comparisons. Return whether any does."""
    for index in range(masks.shape[1]):
        bit_count = max(stop - start - index * MASK_BITS, 0)
        masks[0, index], masks[1, index] = -1 if bit_count >= MASK_BITS else ~(-1 << bit_count), 0
    for step in range(len(scan.steps)):
        kind, row, union = scan.steps[step, 0], scan.steps[step, 1], 0
        if kind > COMPARE_VALUES:
            break
        for position in range(scan.steps[step, 2], scan.steps[step, 3], 2):
            if kind == COMPARE_VALUES:
                _compare_values(source, row, (start, stop), scan.bounds[position:], masks)
                continue
            first_code, last_code = np.int64(scan.bounds[position]), np.int64(scan.bounds[position + 1]) - 1
            for index, first in enumerate(range(start, stop, MASK_BITS)):
                masks[1, index] |= compare_words(source.words[row], first, first_code, last_code)
        for index in range(masks.shape[1]):
            masks[0, index], masks[1, index] = masks[0, index] & masks[1, index], 0
            union |= masks[0, index]
        if not union:
            return False
    return True


@compile_helper
def _add_step_digits(source: _Source, scan: Scan, step: np.ndarray, points: np.ndarray, ids: np.ndarray) -> None:
    kind, digits = step[0], scan.digits[step[4] :]
    if kind == LOOK_UP_CODE:
        codes = source.words[step[1]]
        for index in range(len(ids)):
            ids[index] = add_digit(ids[index], digits[np.uint32(codes[points[index]])])
    elif kind == SEARCH_VALUE:
        values, bounds = source.values[step[1]], scan.bounds[step[2] : step[3]]
        for index in range(len(ids)):
            ids[index] = add_digit(ids[index], digits[count_not_above(bounds, values[points[index]])])


@compile_hot_kernel
def _select_block(source: _Source, scan: Scan, start: int, stop: int, block: _Block) -> int:
    """Fill `block` with the matching points from `start` on, and their ids. Return their count."""
    count, stop, points, ids = 0, min(stop, start + _BLOCK_SIZE), block.points, block.ids
    if not _compare_block(source, scan, start, stop, block.masks):
        return 0
    for index, first in enumerate(range(start, stop, MASK_BITS)):
        mask = block.masks[0, index]
        if mask:
            for shift in range(0, MASK_BITS, 8):
                store_offsets(points, count, _BIT_OFFSETS, 8 * (mask >> shift & 255), first + shift)
                count += count_bits(mask >> shift & 255)
    for index in range(count):
        ids[index] = scan.base_id
    for step in range(len(scan.steps)):
        _add_step_digits(source, scan, scan.steps[step], points, ids[:count])
    union = match_count = 0
    for index in range(count if len(scan.digits) else 0):
        union |= ids[index]
    if union >= 0:
        return count
    for index in range(count):
        point, group_id = points[index], ids[index]
        points[np.uint64(match_count)], ids[np.uint64(match_count)] = point, group_id
        match_count += group_id >= 0
    return match_count


@compile_helper
def _find_span(source: _Source, scan: Scan, segment: int) -> tuple[int, int]:
    if scan.time_column < 0:
        return 0, len(source.multiplicities)
    times, (low, high) = source.values[scan.time_column], scan.time_ranges[segment]
    if len(times) == 0 or high <= times[0] or low > times[-1]:
        return 0, 0
    start = 0 if low <= times[0] else count_below(times, np.float64(low))
    return start, len(times) if high > times[-1] else count_below(times, np.float64(high))


@compile_helper
def add_weight(sums: np.ndarray, weight: float, row_count: float, variance: float, certain_count: float) -> None:
    """Add a point that stands for `row_count` rows, with that estimate's `variance`, to sums[field]."""
    add_tuple(sums, 0, (weight * row_count, weight * variance * weight, weight * variance, weight * certain_count))


@compile_helper
def _compute_fields(weight: float, multiplicity: float) -> tuple[float, float, float, float]:
    product = weight * multiplicity * (multiplicity - 1)
    return weight * multiplicity, weight * product, product, weight


@compile_hot_kernel
def _sum_block(source: _Source, block: _Block, count: int, slots: np.ndarray, offset: int, sums: np.ndarray) -> None:
    """Add `count` points to [slot, field] at the flat `offset` of `sums`, or if that is negative at `block.ids`."""
    points, multiplicities, weights = block.points[:count], block.multiplicities, block.weights
    for index in range(count):
        multiplicities[index], weights[index] = source.multiplicities[points[index]], 1.0
    for slot in range(len(slots)):
        if slot:
            read_weights(source.words, points, slots[slot], weights)
        if offset < 0:
            for index in range(count):
                add_tuple(
                    sums, block.ids[index] + slot * FIELD_COUNT, _compute_fields(weights[index], multiplicities[index])
                )
            continue
        sampled = squares = products = observed = 0.0  # Additions to one address would wait for each other.
        for index in range(count):
            fields = _compute_fields(weights[index], multiplicities[index])
            sampled, squares = sampled + fields[SAMPLED], squares + fields[SQUARES]
            products, observed = products + fields[PRODUCTS], observed + fields[OBSERVED]
        add_tuple(sums, offset + slot * FIELD_COUNT, (sampled, squares, products, observed))


@compile_kernel
def _allocate_block() -> _Block:
    masks, points = np.empty((2, _BLOCK_SIZE // MASK_BITS), np.int64), np.empty(_BLOCK_SIZE + 8, np.uint32)
    return _Block(masks, points, np.empty(_BLOCK_SIZE, np.int64), np.empty(_BLOCK_SIZE), np.empty(_BLOCK_SIZE))


@compile_kernel
def sum_points(sources: np.ndarray, fields: tuple, table: tuple, slots: np.ndarray, sums: np.ndarray) -> None:
    """Add the matches of the Scan of `fields` to sums[index in the IdTable `table`, time group, slot, field].

    The first of `slots` counts rows.
    """
    block, scan, (listed_ids, entries, is_dense) = _allocate_block(), Scan(*fields), table
    size, is_one_group = len(slots) * FIELD_COUNT, len(listed_ids) == 1 and len(scan.digits) == 0
    for member in range(len(sources)):
        source = _open_source(sources[member])
        for segment, time_group in enumerate(scan.time_groups):
            start, stop = _find_span(source, scan, segment)
            for first in range(start, stop, _BLOCK_SIZE):
                count = _select_block(source, scan, first, stop, block)
                for index in range(0 if is_one_group else count):
                    group = find_index(listed_ids, entries, is_dense, block.ids[index])
                    block.ids[index] = (group * sums.shape[1] + time_group) * size
                if count:
                    _sum_block(source, block, count, slots, time_group * size if is_one_group else -1, sums)


@compile_kernel
def sum_points_by_key(sources: np.ndarray, keys: np.ndarray, slots: np.ndarray, sums: np.ndarray) -> None:
    """Add all points of the only source to sums[slot, key, field], for each of keys[family, point], and to key 0."""
    block, source = _allocate_block(), _open_source(sources[0])
    for slot in range(len(slots)):
        block.weights[:] = 1.0
        sampled = squares = products = 0.0
        for first in range(0, len(source.multiplicities), _BLOCK_SIZE):
            multiplicities, own_sums = source.multiplicities[first : first + _BLOCK_SIZE], sums[slot]
            for index in range(len(multiplicities)):
                block.points[index] = first + index
            if slot:
                read_weights(source.words, block.points[: len(multiplicities)], slots[slot], block.weights)
            for index in range(len(multiplicities)):
                fields = _compute_fields(block.weights[index], np.float64(multiplicities[index]))
                sampled, squares = sampled + fields[SAMPLED], squares + fields[SQUARES]
                products += fields[PRODUCTS]
            for family in range(len(keys)):
                own_keys = keys[family, first:]
                for index in range(len(multiplicities)):
                    fields = _compute_fields(block.weights[index], np.float64(multiplicities[index]))
                    add_tuple(own_sums, own_keys[index] * FIELD_COUNT, fields)
        add_tuple(sums[slot], 0, (sampled, squares, products, 0.0))


@compile_kernel
def list_points(sources: np.ndarray, fields: tuple) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]:
    """Return the end of each source's matches of the Scan of `fields`, and their points, ids and time groups."""
    block, scan, capacity, count = _allocate_block(), Scan(*fields), 0, 0
    for member in range(len(sources)):
        capacity += sources[member]["point_count"]
    stops, points = np.empty(len(sources), np.int64), np.empty(capacity, np.uint32)
    ids, time_groups = np.empty(capacity, np.int64), np.empty(capacity, np.int64)
    for member in range(len(sources)):
        source = _open_source(sources[member])
        for segment, time_group in enumerate(scan.time_groups):
            start, stop = _find_span(source, scan, segment)
            for first in range(start, stop, _BLOCK_SIZE):
                match_count = _select_block(source, scan, first, stop, block)
                for index in range(match_count):
                    match = np.uint64(count + index)
                    points[match], ids[match], time_groups[match] = block.points[index], block.ids[index], time_group
                count += match_count
        stops[member] = count
    return stops, points[:count], ids[:count], time_groups[:count]


READ_VALUES, READ_WORDS, READ_MULTIPLICITIES = range(3)


@compile_kernel
def read_points(sources: np.ndarray, stops: np.ndarray, points: np.ndarray, array: int, row: int) -> np.ndarray:
    """Return one `row` of the `array` that a READ constant names, for the results of `list_points`."""
    result = np.empty(len(points))
    for member in range(len(sources)):
        source = _open_source(sources[member])
        for index in range(stops[member - 1] if member else 0, stops[member]):
            if array == READ_VALUES:
                result[index] = source.values[row, points[index]]
            elif array == READ_WORDS:
                result[index] = source.words[row, points[index]]
            else:
                result[index] = source.multiplicities[points[index]]
    return result


@compile_hot_kernel
def sum_values(
    groups: np.ndarray, values: np.ndarray, multiplicity: float, shares: np.ndarray, kinds: np.ndarray, sums: np.ndarray
) -> None:
    """Add approximate `values`, which pass with the probabilities `shares`, to sums[group, index in `kinds`, field]."""
    for index in range(len(groups)):
        row_count = multiplicity * shares[index]
        for slot, kind in enumerate(kinds):
            weight, is_certain = evaluate_weight(kind, values[index]), shares[index] == 1 and kind < POSITIVE
            add_weight(
                sums[groups[index], slot],
                weight,
                row_count,
                row_count * (multiplicity - shares[index]),
                1.0 * is_certain,
            )
