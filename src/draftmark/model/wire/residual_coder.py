"""Entropy coding of prediction residuals, in both directions.

A residual becomes a one-byte token, which holds its leading bits, and raw trailing bits. Tokens are grouped by context,
which is the kind of value and the size of recent residuals, so that zstd gives each group its own Huffman code.
"""

from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe import numbers
from numba.extending import register_jitable

from draftmark.model.jit import compile_kernel

# Without fast-math flags, so that the encoder's and the decoder's hosts round alike.
compile_exact_helper: Any = register_jitable(forceinline=True, no_cfunc_wrapper=True, error_model="numpy", _nrt=False)
count_leading_zeros: Any = numbers.leading_zeros
count_trailing_zeros: Any = numbers.trailing_zeros

MAGNITUDE_COUNT = 16  # Contexts per kind of value.
EXPECTED_ZERO = -1  # A level whose context is only for residuals that are almost always 0.
TOKEN_COUNT, BIT_COUNT = range(2)
_DIRECT_TOKEN_COUNT = 16
# A level is 16 times the running mean of the tokens. These levels separate the contexts.
_LEVEL_BOUNDS = (2, 8, 20, 36, 60, 92, 132, 180, 232, 280, 330, 400, 500, 640)
_MAGNITUDES = np.append(np.searchsorted(_LEVEL_BOUNDS, np.arange(16 * 256), "right"), MAGNITUDE_COUNT - 1).astype("u1")


class Coder(NamedTuple):
    tokens: np.ndarray  # uint8: in order of coding when encoding, grouped by context when decoding
    contexts: np.ndarray  # uint8 [token] when encoding; empty when decoding
    cursors: np.ndarray  # [context]: the token count when encoding, the index of the next token when decoding
    words: np.ndarray  # uint64: the raw bits, then two words of padding
    counters: np.ndarray  # [(TOKEN_COUNT, BIT_COUNT)]


@compile_exact_helper
def is_decoding(coder: Any) -> bool:
    return len(coder.contexts) == 0


@compile_exact_helper
def _write_token(coder: Any, context: int, code: np.uint64) -> np.int64:
    token, position, one = np.int64(code), coder.counters[BIT_COUNT], np.uint64(1)
    if code >= np.uint64(_DIRECT_TOKEN_COUNT):
        bit_count = 62 - np.int64(count_leading_zeros(code))
        token = 2 * bit_count + 8 + np.int64(code >> np.uint64(bit_count))
        bits, shift = code & ((one << np.uint64(bit_count)) - one), np.uint64(position & 63)
        coder.words[position >> 6] |= bits << shift
        coder.words[(position >> 6) + 1] = bits >> one >> (np.uint64(63) - shift)
        coder.counters[BIT_COUNT] = position + bit_count
    index = coder.counters[TOKEN_COUNT]
    coder.tokens[index], coder.contexts[index] = np.uint8(token), np.uint8(context)
    coder.counters[TOKEN_COUNT] = index + 1
    coder.cursors[context] += 1
    return token


@compile_exact_helper
def _read_token(coder: Any, context: int) -> tuple[np.int64, np.uint64]:
    cursor, one = coder.cursors[context], np.uint64(1)
    token, coder.cursors[context] = np.int64(coder.tokens[min(cursor, len(coder.tokens) - 1)]), cursor + 1
    if token < _DIRECT_TOKEN_COUNT:
        return token, np.uint64(token)
    position, bit_count = coder.counters[BIT_COUNT], np.uint64(((token >> 1) - 5) & 63)
    word, shift = min(position >> 6, len(coder.words) - 2), np.uint64(position & 63)
    bits = coder.words[word] >> shift | coder.words[word + 1] << one << (np.uint64(63) - shift)
    coder.counters[BIT_COUNT] = position + np.int64(bit_count)
    return token, np.uint64(2 + (token & 1)) << bit_count | bits & ((one << bit_count) - one)


@compile_exact_helper
def code_value(coder: Any, kind: int, level: int, prediction: int, value: Any) -> Any:
    """Write `value`, or ignore it and read one. Return the value and the updated `level`. Overflow wraps around."""
    context = kind * MAGNITUDE_COUNT + np.int64(_MAGNITUDES[np.uint64(level if level >= 0 else len(_MAGNITUDES) - 1)])
    if is_decoding(coder):
        token, code = _read_token(coder, context)
        value = np.int64(np.uint64(prediction) + (code >> np.uint64(1) ^ -(code & np.uint64(1))))
    else:
        residual = np.uint64(value) - np.uint64(prediction)
        token = _write_token(coder, context, residual << np.uint64(1) ^ np.uint64(np.int64(residual) >> 63))
    return value, level + ((16 * token - level) >> 2)


@compile_kernel
def group_tokens(tokens: np.ndarray, contexts: np.ndarray, cursors: np.ndarray, grouped: np.ndarray) -> None:
    """Fill `grouped` with `tokens` in stable order of context. `cursors` holds where each context starts."""
    for index in range(len(grouped)):
        grouped[np.uint64(cursors[contexts[index]])] = tokens[index]
        cursors[contexts[index]] += 1
