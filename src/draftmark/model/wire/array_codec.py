"""Lossless compression of a one-dimensional array: decimals become integers, and each byte plane is compressed."""

import msgspec
import numpy as np
import zstandard

_DECIMAL_SCALES = 10.0 ** np.arange(7)
_PROBE_SIZE = 128
# Short matches within a plane cost more than their Huffman codes.
_PLANE_PARAMETERS = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=12)


class CodedArray(msgspec.Struct, array_like=True):
    planes: list[bytes]  # From the least significant byte. Omitted planes are zero.
    base: int = 0  # Was subtracted from every integer.
    is_differenced: bool = False  # The planes hold the zigzag codes of the differences of successive integers.
    scale: float = 0.0  # If positive, the values are float64, and equal the integers divided by it.
    special_bits: int = 0  # With `scale`, the bits of the one value that is no decimal, such as NULL's.
    special_code: int | None = None  # The integer that stands for it.


def create_plane_compressor() -> zstandard.ZstdCompressor:
    return zstandard.ZstdCompressor(compression_params=_PLANE_PARAMETERS)


def encode_array(values: np.ndarray, compressor: zstandard.ZstdCompressor) -> CodedArray:
    coded, plane_count = CodedArray([]), values.itemsize
    if values.dtype == np.float64:
        values = _convert_decimals(values, coded)
    if values.dtype.kind in "iu" and values.itemsize >= 4:
        values = _reduce_integers(values.view(f"i{values.itemsize}"), coded)
        plane_count = (int(values.max()).bit_length() + 7) // 8
    planes = values.view(np.uint8).reshape(len(values), -1).T
    coded.planes = [compressor.compress(np.ascontiguousarray(plane).data) for plane in planes[:plane_count]]
    return coded


def decode_array(coded: CodedArray, output: np.ndarray, decompressor: zstandard.ZstdDecompressor) -> None:
    """Fill `output`, which is uint8 [value, byte] and zero."""
    plane = np.empty(len(output), np.uint8)
    for index, frame in enumerate(coded.planes):
        decompressor.stream_reader(frame).readinto(plane.data)
        output[:, index] = plane
    if not (coded.is_differenced or coded.base or coded.scale):
        return
    integers, unsigned = (output.reshape(-1).view(f"{kind}{output.shape[1]}") for kind in "iu")
    if coded.is_differenced:
        np.cumsum((unsigned >> 1) ^ -(unsigned & 1), dtype=unsigned.dtype, out=unsigned)
    integers += coded.base
    if coded.scale:
        special_indices = np.flatnonzero(coded.special_code is not None and integers == coded.special_code)
        integers.view(np.float64)[:] = integers / coded.scale
        integers[special_indices] = coded.special_bits


@np.errstate(all="ignore")
def _convert_decimals(values: np.ndarray, coded: CodedArray) -> np.ndarray:
    """Return `values` as scaled integers, or unchanged if that would lose a bit."""
    is_special = ~(np.abs(values) < 2.0**62)
    specials = values.view(np.int64)[is_special]
    regular = values[~is_special] if len(specials) else values
    if not len(regular) or (specials != specials[:1]).any():
        return values
    probe = regular[:: 1 + len(regular) // _PROBE_SIZE, None]
    for scale in _DECIMAL_SCALES[(np.rint(probe * _DECIMAL_SCALES) / _DECIMAL_SCALES == probe).all(0)][:3]:
        integers = np.rint(values * scale).astype(np.int64)
        if (((integers / scale).view(np.int64) == values.view(np.int64)) | is_special).all():
            coded.scale = float(scale)
            if len(specials):
                coded.special_bits, coded.special_code = int(specials[0]), int(integers[~is_special].max()) + 1
                integers[is_special] = coded.special_code
            return integers
    return values


def _reduce_integers(integers: np.ndarray, coded: CodedArray) -> np.ndarray:
    """Return small unsigned codes of the signed `integers`. The arithmetic wraps around."""
    unsigned_type, coded.base = f"u{integers.itemsize}", int(integers.min())
    step = 1 + len(integers) // _PROBE_SIZE
    earlier, later = integers[:-1:step].astype(np.float64), integers[1::step].astype(np.float64)
    coded.is_differenced = bool(np.log((1 + 4 * np.abs(later - earlier)) / (1 + (later - coded.base))).sum() < 0)
    if not coded.is_differenced:
        return (integers - coded.base).view(unsigned_type)
    coded.base, differences = int(integers[0]), np.diff(integers, prepend=integers[:1])
    return ((differences << 1) ^ (differences >> 8 * integers.itemsize - 1)).view(unsigned_type)
