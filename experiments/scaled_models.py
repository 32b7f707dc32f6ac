"""Real sketches, pieces and models, changed to stand for more rows than can be generated."""

from dataclasses import replace

import numpy as np
from draftmark.model.leaf_model import LeafHeader
from draftmark.model.leaf_training.piece_codec import PieceHeader
from draftmark.model.leaf_training.sketch import decode_sketch, encode_sketch
from draftmark.model.tiers import TOTALS_TIER
from draftmark.model.time_grid import PROFILE_ERROR, PROFILE_FIRST, PROFILE_LAST, PROFILE_ROWS
from msgspec.structs import replace as replace_fields

from draftmark.model.columns import get_time_index
from draftmark.model.container import compress_message, decompress_message, pack_arrays, unpack_arrays
from draftmark.model.model_set import open_model
from draftmark.model.point_model import PointHeader

_FLOAT32_EXPONENT_UNIT = 1 << 7  # In the upper 16 bits.


def _scale_summary(summary, factor):
    text_counts = summary.text_counts and {text: round(count * factor) for text, count in summary.text_counts.items()}
    return replace_fields(summary, null_count=round(summary.null_count * factor), text_counts=text_counts)


def scale_sketch(schema, message, exponent):
    """Return the sketch of 2**exponent copies of the rows."""
    sketch = decode_sketch(schema, message)
    summaries = [_scale_summary(summary, 1 << exponent) for summary in sketch.summaries]
    return encode_sketch(replace(sketch, summaries=summaries, row_counts=sketch.row_counts << exponent))


def scale_piece(message, exponent):
    """Return the piece of 2**exponent copies of the rows. Outlier points are not copied."""
    header, arrays = decompress_message(message, PieceHeader)
    counts = arrays["counts_low"] | arrays["counts_high"].astype(np.uint16) << 8
    counts[counts > 0] += exponent * _FLOAT32_EXPONENT_UNIT  # The other entries of a cell are relative to its count.
    arrays["counts_low"], arrays["counts_high"] = counts.astype(np.uint8), (counts >> 8).astype(np.uint8)
    arrays["totals"] = arrays["totals"] * 2.0**exponent
    arrays["arrival_counts"] = arrays["arrival_counts"] << exponent
    return compress_message(replace_fields(header, row_count=header.row_count << exponent), arrays)


def relabel_model(content, schema, factor, map_times):
    """Return a model of `schema` with `factor` times the rows, whose event times are mapped by `map_times`.

    A delta must have a `factor` of 1. Outlier points are dropped.
    """
    model, time_index = open_model(content), get_time_index(schema)
    header, arrays = unpack_arrays(content, LeafHeader | PointHeader)
    summaries = [_scale_summary(summary, factor) for summary in header.summaries]
    first, last = map_times(np.array([summaries[time_index].minimum, summaries[time_index].maximum])).tolist()
    extents = ((int(first), int(last)),)
    summaries[time_index] = replace_fields(summaries[time_index], minimum=first, maximum=last, extents=extents)
    header = replace_fields(header, schema=schema, summaries=summaries, row_count=round(header.row_count * factor))
    arrays = {name: array.copy() for name, array in arrays.items() if name != "outliers"}
    if isinstance(header, PointHeader):
        arrays["values"][time_index] = map_times(arrays["values"][time_index])
        return pack_arrays(header, arrays)
    arrays["time_splits"] = map_times(arrays["time_splits"])
    profile, counts, times = arrays["time_profile"], [PROFILE_ROWS, PROFILE_ERROR], [PROFILE_FIRST, PROFILE_LAST]
    profile[counts], profile[times] = np.ceil(profile[counts] * factor), map_times(profile[times])
    arrays["row_counts"] = np.ceil(arrays["row_counts"] * factor).astype(np.int64)
    keys = np.flatnonzero(model.key_table.tiers >= TOTALS_TIER)
    total_starts = (
        model.key_table.record_starts[keys] + model.tiers.offsets["totals"][model.key_table.tiers[keys]]
    ) // 8
    arrays["records"].view(np.float64)[total_starts[:, None] + np.arange(len(model.weights))] *= factor
    return pack_arrays(replace_fields(header, time_step_us=1), arrays)
