"""The 8-bit and 16-bit codes of a record.

No code rounds a non-empty cell to zero, so an empty cell proves that no row is there.
"""

import numpy as np

from draftmark.model.jit import compile_helper

PREFIX_SCALE = 2.0**32 - 1
CDF_SCALE = 65535
LOGIT_SCALE = 12.0
MAX_BUCKET_MISFIT = 4.0
DRIFT_CUMULATIVE, DRIFT_PEAK = range(2)
_SHORT_MANTISSA_BITS = 12


@compile_helper
def decode_cdf(code: int) -> float:
    """Map a 16-bit code to a cumulative share by the smoothstep curve, which is finest in both tails."""
    position = code * (1 / CDF_SCALE)
    return position * position * (3 - 2 * position)


@compile_helper
def decode_share(code: int) -> float:
    return code * (code * (1 / 255**2))


@compile_helper
def encode_share(share: float) -> int:
    return int(np.ceil(255 * np.sqrt(min(share, 1.0)))) if share > 0 else 0


@compile_helper
def round_up_mantissa(value: float) -> float:
    """Round a non-negative `value` up to _SHORT_MANTISSA_BITS bits of mantissa, which are cheaper to transfer."""
    mask = (1 << 52 - _SHORT_MANTISSA_BITS) - 1
    rounded = np.int64(np.float64(value).view(np.int64) + mask & ~mask).view(np.float64)
    return rounded if rounded < np.inf else value


@compile_helper
def encode_cdf(masses: np.ndarray, codes: np.ndarray) -> None:
    total, cumulative = 0.0, 0.0
    for mass in masses:
        total += mass
    for index, mass in enumerate(masses):
        cumulative += mass
        position = 0.5 - np.sin(np.arcsin(max(1 - 2 * cumulative / total, -1.0)) / 3) if total > 0 else 0.0
        code = max(int(np.rint(CDF_SCALE * position)), codes[index] + 1) if mass > 0 else codes[index]
        codes[index + 1] = min(code, CDF_SCALE)
    ceiling = CDF_SCALE
    for index in range(len(masses) - 1, -1, -1):
        codes[index + 1] = ceiling if ceiling == CDF_SCALE and total > 0 else min(codes[index + 1], ceiling)
        ceiling = codes[index + 1] - (masses[index] > 0)


@compile_helper
def encode_tables(
    source: np.ndarray, starts: np.ndarray, period_count: int, weight_count: int, target: np.ndarray
) -> None:
    """Turn masses [period, table, cell, weight] into square-root codes [weight, table, period, cell]."""
    size = starts[-1]
    for period in range(period_count):
        for table in range(len(starts) - 1):
            cell_count = starts[table + 1] - starts[table]
            for weight in range(weight_count):
                masses = source[(period * size + starts[table]) * weight_count + weight :]
                codes = target[(weight * size + starts[table]) * period_count + period * cell_count :]
                largest = 0.0
                for cell in range(cell_count):
                    largest = max(largest, masses[cell * weight_count])
                for cell in range(cell_count * (largest > 0)):
                    mass = masses[cell * weight_count]
                    codes[cell] = max(int(255 * np.sqrt(mass / largest) + 0.5), int(mass > 0))
