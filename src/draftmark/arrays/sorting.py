"""A counting sort, shared by the models and by row storage."""

import numpy as np

from draftmark.process.kernel_cache import create_kernel_decorator


@create_kernel_decorator()
def sort_by_key(keys: np.ndarray, key_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the stable int32 order of `keys`, which are in [0, key_count), and where each key starts in it."""
    starts = np.zeros(key_count + 1, np.int64)
    for key in keys:
        starts[key + 1] += 1
    for key in range(key_count):
        starts[key + 1] += starts[key]
    cursors = starts.copy()
    order = np.empty(len(keys), np.int32)
    for index, key in enumerate(keys):
        order[cursors[key]] = index
        cursors[key] += 1
    return order, starts
