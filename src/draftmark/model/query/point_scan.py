"""The kernels that select the points of many point models, block by block, and list or sum them by group."""

from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_kernel
from draftmark.model.query.group_ids import add_digit, find_index
from draftmark.model.query.point_words import decode_magnitude, decode_weights, encode_number
from draftmark.model.query.search import count_below
from draftmark.model.simd.bits import WORD_BITS, count_bits
from draftmark.model.simd.compression import append_selected
from draftmark.model.simd.lanes import compile_callee, prefetch, prefetch_range
from draftmark.model.simd.point_vectors import (
    VECTOR_SIZE,
    append_bit_indices,
    compare_words,
    gather_items,
    scatter_fields,
    view_array,
)
from draftmark.model.simd.pointers import add_tuple
from draftmark.model.simd.structs import borrow_struct, keep_alive
from draftmark.model.weights import POSITIVE, evaluate_weight

# Over a group's points: the Horvitz-Thompson sum of a weight, the estimate of its variance, that of its covariance with
# the count, and the plain sum. In place of the last, a stratum has its exact total.
SAMPLED, SQUARES, PRODUCTS, OBSERVED, FIELD_COUNT = range(5)
TOTAL = OBSERVED

# The kinds of steps. Comparisons come first, and clear bits of a block's masks. The others add digits to ids.
COMPARE_CODES, COMPARE_VALUES, LOOK_UP_CODE, SEARCH_VALUE = range(4)

# One point model. The last three fields are the addresses of contiguous arrays, which the caller keeps alive.
# PADDING_COUNT items follow the words and the multiplicities.
SOURCE = np.dtype([(name, "i8") for name in ("row_count", "point_count", "words", "values", "multiplicities")])

_BLOCK_SIZE = 512
_MASK_COUNT = _BLOCK_SIZE // WORD_BITS
_PREFETCH_DISTANCE = 2 * _BLOCK_SIZE
_DECODED_COUNT = 32  # Loops over a multiple of this many items have no scalar remainder.
_MIN_MATCHES_PER_CODE = 32  # In a block, from which one pass per code is faster than scattered additions.
_UNUSED_WORD = -(2**31)
_WORDS_PER_CACHE_LINE = 16


class Scan(NamedTuple):
    base_id: int
    time_column: int
    time_ranges: np.ndarray  # [segment, (low, high)], ascending.
    time_groups: np.ndarray  # [segment]
    steps: np.ndarray  # [step, (kind, row of words, start in `bounds`, stop in `bounds`, offset into `digits`)]
    bounds: np.ndarray
    digits: np.ndarray
    is_single_lookup: bool  # Whether comparisons decide the matches, and one last step of LOOK_UP_CODE their ids.


class _Source(NamedTuple):
    words: np.ndarray  # [row, point]
    values: np.ndarray  # [column, point]
    multiplicities: np.ndarray


class _Block(NamedTuple):
    bound_words: np.ndarray  # From `_encode_bounds`.
    start: np.ndarray  # One item: the first point.
    masks: np.ndarray  # [(all steps, the current step), point // WORD_BITS]
    points: np.ndarray  # This and the others have an item for each match.
    words: np.ndarray
    ids: np.ndarray
    offsets: np.ndarray
    multiplicities: np.ndarray
    weights: np.ndarray
    odd_weights: np.ndarray
    ones: np.ndarray


@compile_helper
def _open_source(source: np.void) -> _Source:
    shape = source["row_count"], source["point_count"]
    return _Source(
        view_array(source["words"], shape, np.int32),
        view_array(source["values"], shape, np.float64),
        view_array(source["multiplicities"], shape[1:], np.float32),
    )


@compile_kernel
def _encode_bounds(steps: np.ndarray, bounds: np.ndarray) -> np.ndarray:
    """Return for each range in `bounds` the first and last word that may be in it, then those that certainly are."""
    words = np.empty((len(bounds), 4), np.int64)
    for kind, _, start, stop, _ in steps:
        for position in range(start, stop if kind <= COMPARE_VALUES else 0, 2):
            low, high = bounds[position], bounds[position + 1]
            first, last, is_low_exact, is_high_exact = np.int64(low), np.int64(high), True, True
            if kind == COMPARE_VALUES:
                first, last = encode_number(low), encode_number(high)
                is_low_exact = low == -np.inf or 0 <= low == decode_magnitude(first)
                is_high_exact = 0 <= high == decode_magnitude(last)
            own = words[position]
            own[0], own[1], own[2], own[3] = first, last - is_high_exact, first + (not is_low_exact), last - 1
            if own[2] > own[3]:
                own[2] = own[3] = _UNUSED_WORD
    return words


@compile_helper
def _compare_range(source: _Source, scan: Scan, row: int, position: int, block: _Block) -> None:
    """Set the bits of `block.masks[1]` of the points in the range at `position`. A word at a bound needs its value."""
    words, masks, start, limits = source.words[row], block.masks, block.start[0], block.bound_words[position]
    first_word, last_word, first_certain, last_certain = limits[0], limits[1], limits[2], limits[3]
    for index in range(_MASK_COUNT):
        if not masks[0, index]:
            continue
        first = start + index * WORD_BITS
        for offset in range(0, WORD_BITS, _WORDS_PER_CACHE_LINE):
            prefetch(words, first + _PREFETCH_DISTANCE + offset)
        mask = compare_words(words, first, first_word, last_word) & masks[0, index]
        ties = mask & ~compare_words(words, first, first_certain, last_certain)
        while ties:
            bit = ties & -ties
            value = source.values[row, first + count_bits(bit - 1)]
            is_outside = (value < scan.bounds[position]) | (value >= scan.bounds[position + 1])
            mask, ties = mask ^ bit * is_outside, ties ^ bit
        masks[1, index] |= mask


@compile_callee
def _mark_block(source: _Source, scan: Scan, start: int, stop: int, block: _Block) -> int:
    """Fill `block.masks[0]` from the point `start` on, up to `stop`. Return the number that pass the comparisons."""
    masks, steps, count = block.masks, scan.steps, min(stop - start, _BLOCK_SIZE)
    block.start[0] = start
    for index in range(_MASK_COUNT):
        bit_count = max(count - index * WORD_BITS, 0)
        masks[0, index] = -1 if bit_count >= WORD_BITS else ~(-1 << bit_count)
    for step in range(len(steps)):
        if steps[step, 0] > COMPARE_VALUES or not count:
            break
        for index in range(_MASK_COUNT):
            masks[1, index] = 0
        for position in range(steps[step, 2], steps[step, 3], 2):
            _compare_range(source, scan, steps[step, 1], position, block)
        count = 0
        for index in range(_MASK_COUNT):
            masks[0, index], count = masks[1, index], count + count_bits(masks[1, index])
    return count


@compile_helper
def _read_words(row: np.ndarray, block: _Block) -> None:
    """Copy the 32-bit items of the matches from `row` to `block.words`, and start loading the next block's."""
    count, first = 0, block.start[0]
    for mask in block.masks[0]:
        if mask:
            for offset in range(0, WORD_BITS, _WORDS_PER_CACHE_LINE):
                prefetch(row, first + _PREFETCH_DISTANCE + offset)
            count = append_selected(row, first, mask, block.words, count)
        first += WORD_BITS


@compile_helper
def _search_values(values: np.ndarray, edges: np.ndarray, count: int, block: _Block) -> None:
    """Set `block.words` to the number of `edges` that are at most each match's value. All searches advance together."""
    positions, own_values, probes, length = block.words, block.multiplicities, block.weights, len(edges) + 1
    gather_items(values, block.points, count, own_values)
    for index in range(count):
        positions[index] = 0
    while length > 1:
        half = length >> 1
        gather_items(edges[half - 1 :], positions, count, probes)
        for index in range(count):
            positions[index] += half if probes[index] <= own_values[index] else 0
        length -= half


@compile_helper
def _add_step_digits(source: _Source, scan: Scan, step: np.ndarray, count: int, block: _Block) -> None:
    if step[0] == LOOK_UP_CODE:
        _read_words(source.words[step[1]], block)
    elif step[0] == SEARCH_VALUE:
        _search_values(source.values[step[1]], scan.bounds[step[2] : step[3]], count, block)
    else:
        return
    gather_items(scan.digits[step[4] :], block.words, count, block.offsets)
    ids, digits = block.ids, block.offsets
    for index in range(count):
        ids[index] = add_digit(ids[index], digits[index])


@compile_callee
def _identify_matches(source: _Source, scan: Scan, block: _Block) -> int:
    """Apply the other steps to a marked `block`: list its points and their ids. Return their number."""
    count, start, masks, points, ids = 0, block.start[0], block.masks[0], block.points, block.ids
    for index, mask in enumerate(masks):
        count = append_bit_indices(mask, start + index * WORD_BITS, points, count)
    for index in range(count):
        ids[index] = scan.base_id
    for step in range(len(scan.steps)):
        _add_step_digits(source, scan, scan.steps[step], count, block)
    union = match_count = 0
    for index in range(count if len(scan.digits) else 0):
        union |= ids[index]
    if union >= 0:
        return count
    for index in range(count):
        point, group_id = points[index], ids[index]
        points[np.uint64(match_count)], ids[np.uint64(match_count)] = point, group_id
        match_count += group_id >= 0
    masks[:] = 0
    for point in points[:match_count]:
        masks[(point - start) // WORD_BITS] |= 1 << (point - start) % WORD_BITS
    return match_count


@compile_helper
def _find_spans(source: _Source, scan: Scan, spans: np.ndarray) -> None:
    """Write spans[segment, (first point, last point + 1)]."""
    point_count, position = len(source.multiplicities), 0
    if scan.time_column < 0:
        spans[:, 0], spans[:, 1] = 0, point_count
        return
    times, step = source.values[scan.time_column], 2 * point_count // max(len(spans), 1) + 1
    for index in range(spans.size):
        time = np.float64(scan.time_ranges.flat[index])
        if position < point_count and time > times[-1]:
            position = point_count
        while position < point_count and times[position] < time:
            position += count_below(times[position : position + step], time)
        spans.flat[index] = position


@compile_helper
def _add_time_offsets(spans: np.ndarray, time_groups: np.ndarray, size: int, count: int, block: _Block) -> None:
    """Add `size` times the time group of each of the `count` matches to `block.ids`. `spans` start at the block."""
    ids, masks, segment, first, index, earlier_count = block.ids, block.masks[0], 0, 0, 0, 0
    while first < count:
        length, stop = spans[segment, 1] - block.start[0], count
        if length < _BLOCK_SIZE:
            while index < length // WORD_BITS:
                index, earlier_count = index + 1, earlier_count + count_bits(masks[index])
            stop = earlier_count + count_bits(masks[index] & ~(-1 << length % WORD_BITS))
        offset = time_groups[segment] * size
        for match in range(np.uint64(first), np.uint64(stop if offset else 0)):
            ids[match] += offset
        segment, first = segment + 1, stop


@compile_helper
def add_weight(sums: np.ndarray, weight: float, row_count: float, variance: float, certain_count: float) -> None:
    """Add a point that stands for `row_count` rows, with that estimate's `variance`, to sums[field]."""
    add_tuple(sums, 0, (weight * row_count, weight * variance * weight, weight * variance, weight * certain_count))


@compile_helper
def _add_to_group(weights: np.ndarray, multiplicities: np.ndarray, count: int, sums: np.ndarray) -> None:
    """Add `count` points to sums[field] from registers, since additions to one address would wait for each other."""
    sampled = squares = products = observed = 0.0
    for index in range(count):
        weight, multiplicity = weights[index], multiplicities[index]
        product = weight * multiplicity * (multiplicity - 1)
        sampled, squares = sampled + weight * multiplicity, squares + weight * product
        products, observed = products + product, observed + weight
    add_tuple(sums, 0, (sampled, squares, products, observed))


@compile_helper
def _add_to_groups(weights: np.ndarray, block: _Block, offsets: np.ndarray, count: int, sums: np.ndarray) -> None:
    """Add each of `count` points to the fields at its flat offset into `sums`."""
    vector_stop = count - count % VECTOR_SIZE
    for index in range(0, vector_stop, VECTOR_SIZE):
        scatter_fields(sums, offsets, (weights,), block.multiplicities, index)
    for index in range(vector_stop, count):
        _add_point(sums, offsets[index], weights[index], block.multiplicities[index])


@compile_helper
def _add_point(sums: np.ndarray, offset: int, weight: float, multiplicity: float) -> None:
    product = weight * multiplicity * (multiplicity - 1)
    add_tuple(sums, offset, (weight * multiplicity, weight * product, product, weight))


@compile_helper
def _read_weights(
    source: _Source, slots: np.ndarray, slot: int, count: int, block: _Block, weights: np.ndarray
) -> None:
    """Write the matches' `weights` of `slot`. The previous call was for the previous slot, unless that is 0."""
    if slot == 1 or slots[slot]["row"] != slots[slot - 1]["row"]:
        _read_words(source.words[slots[slot]["row"]], block)
    decode_weights(block.words[: count + -count % _DECODED_COUNT], slots[slot], weights)


@compile_helper
def _read_multiplicities(source: _Source, count: int, block: _Block) -> None:
    _read_words(source.multiplicities, block)
    words, multiplicities = block.words, block.multiplicities
    for index in range(count + -count % _DECODED_COUNT):
        multiplicities[index] = np.int32(words[index]).view(np.float32)


@compile_callee
def _sum_one_group(source: _Source, block: _Block, count: int, slots: np.ndarray, sums: np.ndarray) -> None:
    _read_multiplicities(source, count, block)
    _add_to_group(block.ones, block.multiplicities, count, sums[0])
    for slot in range(1, len(slots)):
        _read_weights(source, slots, slot, count, block, block.weights)
        _add_to_group(block.weights, block.multiplicities, count, sums[slot])


@compile_callee
def _sum_each_code(
    source: _Source,
    scan: Scan,
    block: _Block,
    indices: np.ndarray,
    time_group: int,
    slots: np.ndarray,
    sums: np.ndarray,
) -> None:
    """Add the matches with each code of the last step to `sums[indices[code], time_group]`."""
    codes, masks, start = source.words[scan.steps[-1, 1]], block.masks, block.start[0]
    for index in range(_MASK_COUNT):
        masks[1, index] = masks[0, index]
    prefetch_range(codes, start + _PREFETCH_DISTANCE, start + _PREFETCH_DISTANCE + _BLOCK_SIZE)
    for code in range(len(indices)):
        count = 0
        for index in range(_MASK_COUNT):
            mask = masks[1, index] and masks[1, index] & compare_words(codes, start + index * WORD_BITS, code, code)
            masks[0, index], count = mask, count + count_bits(mask)
        if count:
            _sum_one_group(source, block, count, slots, sums[indices[code], time_group])


@compile_callee
def _sum_groups(source: _Source, block: _Block, count: int, slots: np.ndarray, sums: np.ndarray) -> None:
    """`block.ids` are flat offsets into `sums`. A point adds to two adjacent slots at once."""
    _read_multiplicities(source, count, block)
    ids, multiplicities, odd_weights = block.ids, block.multiplicities, block.odd_weights
    vector_stop = count - count % VECTOR_SIZE
    for slot in range(0, len(slots), 2):
        weights = block.weights if slot else block.ones
        if slot:
            _read_weights(source, slots, slot, count, block, weights)
        if slot + 1 == len(slots):
            _add_to_groups(weights, block, ids, count, sums[slot * FIELD_COUNT :])
            break
        _read_weights(source, slots, slot + 1, count, block, odd_weights)
        own_sums = sums[slot * FIELD_COUNT :]
        for index in range(0, vector_stop, VECTOR_SIZE):
            scatter_fields(own_sums, ids, (weights, odd_weights), multiplicities, index)
        for index in range(vector_stop, count):
            _add_point(own_sums, ids[index], weights[index], multiplicities[index])
            _add_point(own_sums, ids[index] + FIELD_COUNT, odd_weights[index], multiplicities[index])


@compile_kernel
def _allocate_block(bound_words: np.ndarray) -> _Block:
    size, masks = _BLOCK_SIZE + 3 * VECTOR_SIZE, np.empty((2, _BLOCK_SIZE // WORD_BITS), np.int64)
    points, integers, doubles = np.empty(size, np.uint32), np.empty((2, size), np.int64), np.ones((4, size))
    start, words = np.empty(1, np.int64), np.empty(size, np.int32)
    return _Block(
        bound_words,
        start,
        masks,
        points,
        words,
        integers[0],
        integers[1],
        doubles[0],
        doubles[1],
        doubles[2],
        doubles[3],
    )


@compile_kernel
def sum_points(sources: np.ndarray, fields: tuple, table: tuple, slots: np.ndarray, sums: np.ndarray) -> None:
    """Sum the matches of the Scan of `fields` into the zeroed sums[index in `table`, time group, slot, field].

    `table` is an IdTable. The first of `slots` counts rows, and the others are ordered by column and kind.
    """
    scan, (listed_ids, entries, is_dense) = borrow_struct(Scan(*fields)), table
    arrays = _allocate_block(_encode_bounds(scan.steps, scan.bounds))
    size, is_one_group = len(slots) * FIELD_COUNT, len(listed_ids) == 1 and len(scan.digits) == 0
    block, ids, words, stride = borrow_struct(arrays), arrays.ids, arrays.words, sums.shape[1] * size
    point_count, flat_sums = 0, sums.reshape(-1)
    for member in range(len(sources)):
        point_count += sources[member]["point_count"]
    code_indices = np.empty(len(scan.digits) * (scan.is_single_lookup and len(scan.digits) < point_count), np.uint32)
    for code in range(len(code_indices)):  # No match has a rejected code.
        code_indices[code] = find_index(listed_ids, entries, is_dense, scan.base_id + max(scan.digits[code], 0))
    spans = np.empty_like(scan.time_ranges)
    for member in range(len(sources)):
        source, segment = borrow_struct(_open_source(sources[member])), 0
        _find_spans(source, scan, spans)
        for last in range(len(spans)):
            if last + 1 < len(spans) and spans[last + 1, 0] == spans[last, 1]:
                continue  # Blocks cross the ends of adjacent segments, which may have few points each.
            for first in range(spans[segment, 0], spans[last, 1], _BLOCK_SIZE):
                count = _mark_block(source, scan, first, spans[last, 1], block)
                if not count:
                    continue
                while spans[segment, 1] <= first:
                    segment += 1
                is_one_segment = spans[segment, 1] >= min(first + _BLOCK_SIZE, spans[last, 1])
                if is_one_segment and is_one_group:
                    _sum_one_group(source, block, count, slots, sums[0, scan.time_groups[segment]])
                    continue
                if is_one_segment and 0 < _MIN_MATCHES_PER_CODE * len(code_indices) <= count:
                    _sum_each_code(source, scan, block, code_indices, scan.time_groups[segment], slots, sums)
                    continue
                if len(code_indices):
                    _read_words(source.words[scan.steps[-1, 1]], block)
                    for index in range(count):
                        ids[index] = np.int64(code_indices[np.uint32(words[index])]) * stride
                else:
                    count = _identify_matches(source, scan, block)
                    for index in range(count):
                        ids[index] = find_index(listed_ids, entries, is_dense, ids[index]) * stride
                _add_time_offsets(spans[segment:], scan.time_groups[segment:], size, count, block)
                _sum_groups(source, block, count, slots, flat_sums)
            segment = last + 1
    keep_alive(arrays)


@compile_kernel
def sum_points_by_key(sources: np.ndarray, keys: np.ndarray, slots: np.ndarray, sums: np.ndarray) -> None:
    """Add all points of the only source to sums[slot, key, field], for each of keys[family, point], and to key 0."""
    block, source = _allocate_block(np.empty((0, 4), np.int64)), _open_source(sources[0])
    for slot in range(len(slots)):
        for first in range(0, len(source.multiplicities), _BLOCK_SIZE):
            multiplicities = source.multiplicities[first : first + _BLOCK_SIZE]
            count = len(multiplicities)
            for index in range(count):
                block.multiplicities[index] = multiplicities[index]
            if slot:
                decode_weights(source.words[slots[slot]["row"]][first : first + count], slots[slot], block.weights)
            _add_to_group(block.weights, block.multiplicities, count, sums[slot, 0])
            for family in range(len(keys)):
                own_keys = keys[family][first:]
                for index in range(count):
                    block.offsets[index] = own_keys[index] * FIELD_COUNT
                _add_to_groups(block.weights, block, block.offsets, count, sums[slot])


@compile_kernel
def list_points(sources: np.ndarray, fields: tuple) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]:
    """Return the end of each source's matches of the Scan of `fields`, and their points, ids and time groups."""
    scan, capacity, count = borrow_struct(Scan(*fields)), 0, 0
    arrays = _allocate_block(_encode_bounds(scan.steps, scan.bounds))
    block = borrow_struct(arrays)
    for member in range(len(sources)):
        capacity += sources[member]["point_count"]
    stops, points = np.empty(len(sources), np.int64), np.empty(capacity, np.uint32)
    ids, time_groups = np.empty(capacity, np.int64), np.empty(capacity, np.int64)
    for member in range(len(sources)):
        source = borrow_struct(_open_source(sources[member]))
        spans = np.empty_like(scan.time_ranges)
        _find_spans(source, scan, spans)
        for segment, time_group in enumerate(scan.time_groups):
            start, stop = spans[segment]
            for first in range(start, stop, _BLOCK_SIZE):
                match_count = _mark_block(source, scan, first, stop, block) and _identify_matches(source, scan, block)
                for index in range(match_count):
                    match = np.uint64(count + index)
                    points[match], ids[match], time_groups[match] = block.points[index], block.ids[index], time_group
                count += match_count
        stops[member] = count
    keep_alive(arrays)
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
