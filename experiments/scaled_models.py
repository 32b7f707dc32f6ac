"""Real models, changed to stand for more rows than can be generated."""

from dataclasses import replace

import numpy as np
from msgspec.structs import replace as replace_fields

from draftmark.model.columns import get_time_index
from draftmark.model.container import pack_arrays, unpack_arrays
from draftmark.model.point_model import PointHeader
from draftmark.model.window_model import WindowHeader


def _scale_summary(summary, factor):
    text_counts = summary.text_counts and {text: round(count * factor) for text, count in summary.text_counts.items()}
    return replace_fields(summary, null_count=round(summary.null_count * factor), text_counts=text_counts)


def _scale_bins(bins, factor):
    return bins._replace(counts=bins.counts * factor, sums=bins.sums * factor, squares=bins.squares * factor)


def _scale_family(family, factor):
    arrays = {name: getattr(family.marginals, name) * factor for name in ("row_counts", "totals", "scales")}
    return replace(family, marginals=family.marginals._replace(**arrays), exact_totals=family.exact_totals * factor)


def _relabel_mixture(mixture, factor, map_times):
    def convert_times(times):
        return map_times(times.clip(0, 2**53)).astype(np.int64)

    bins, encoding, sample = mixture.time_bins, mixture.structure.encoding, mixture.sample
    encoding = replace(encoding, time_bounds=convert_times(encoding.time_bounds))
    return replace(
        mixture,
        structure=replace(mixture.structure, encoding=encoding),
        fine_bins=tuple(_scale_bins(each, factor) for each in mixture.fine_bins),
        time_bins=_scale_bins(
            bins._replace(minima=convert_times(bins.minima), maxima=convert_times(bins.maxima)), factor
        ),
        time_grid=mixture.time_grid._replace(row_counts=mixture.time_grid.row_counts * factor),
        families=tuple(_scale_family(family, factor) for family in mixture.families),
        sample=replace(sample, rate=sample.rate / factor, times=convert_times(sample.times)),
    )


def relabel_model(content, schema, factor, map_times):
    """Return a model of `schema` with `factor` times the rows, whose event times are mapped by `map_times`.

    A delta must have a `factor` of 1. Outlier points are dropped.
    """
    time_index = get_time_index(schema)
    header, arrays = unpack_arrays(content, WindowHeader | PointHeader)
    summaries = [_scale_summary(summary, factor) for summary in header.summaries]
    first, last = map_times(np.array([summaries[time_index].minimum, summaries[time_index].maximum])).tolist()
    extents = ((int(first), int(last)),)
    summaries[time_index] = replace_fields(summaries[time_index], minimum=first, maximum=last, extents=extents)
    header = replace_fields(header, schema=schema, summaries=summaries, row_count=round(header.row_count * factor))
    arrays = {name: array.copy() for name, array in arrays.items()}
    if isinstance(header, PointHeader):
        arrays["values"][time_index] = map_times(arrays["values"][time_index])
        return pack_arrays(header, arrays)
    mixture = _relabel_mixture(header.mixture, factor, map_times)
    return pack_arrays(replace_fields(header, mixture=mixture, outliers=None))
