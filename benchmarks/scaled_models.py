"""Real models, changed to stand for more rows than can be generated."""

from collections import deque
from dataclasses import replace

import numpy as np
from msgspec.structs import replace as replace_fields

from benchmarks.training_schedule import CLUSTERS, TICK_ROW_COUNT, simulate_ingest
from draftmark.controller.view import ModelKind
from draftmark.model.columns import get_time_index
from draftmark.model.container import pack_arrays, unpack_arrays
from draftmark.model.model_set import open_model
from draftmark.model.point_model import PointHeader, PointModel
from draftmark.model.window_model import WindowHeader

_LATE_SHARE = 0.012  # Of a model's rows, whose event times precede its start.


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

    A delta must have a `factor` of 1. Outlier points and rollups are dropped.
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
    return pack_arrays(replace_fields(header, mixture=mixture, outliers=None, rollups=None))


def list_model_files(directory):
    return [np.memmap(path, mode="r") for path in sorted(directory.glob("*.model"))]


def _get_arrival_us(generator, row_index):
    rows = generator.generate_rows(np.arange(row_index, row_index + 101))
    return float(np.median(rows[generator.schema.time_column].cast("int64").to_numpy()))


def _map_time_range(model, first_us, last_us):
    """Return the function that maps the model's event times onto those from `first_us` to `last_us`."""
    time_index = get_time_index(model.schema)
    times = model.values[time_index] if isinstance(model, PointModel) else model.mixture.sample.times
    start_us = np.quantile(times, _LATE_SHARE)
    scale = (last_us - first_us) / (model.summaries[time_index].maximum - start_us)
    return lambda times: np.rint(first_us + (times - start_us) * scale)


def scale_models(schema, generator, files):
    """Yield (record, content) of each model that the training policy has after ingesting the generator's rows.

    Each is a copy of the one of `files` with the nearest row count, and has its own rows' event times.
    """
    [(view, _)] = deque(simulate_ingest(CLUSTERS["production"], generator.total_row_count // TICK_ROW_COUNT), 1)
    sources, first_row = [(file, open_model(file)) for file in files], 0
    for index, record in enumerate(view.models):
        row_count, is_delta = record.rows.row_count, record.kind is ModelKind.DELTA
        candidates = [(file, model) for file, model in sources if isinstance(model, PointModel) == is_delta]
        distances = np.abs(np.log([model.row_count / row_count for _, model in candidates]))
        nearest = np.flatnonzero(distances == distances.min())
        file, model = candidates[nearest[index % len(nearest)]]
        times_us = (_get_arrival_us(generator, row) for row in (first_row, first_row + row_count))
        factor = 1 if is_delta else row_count / model.row_count
        yield record, relabel_model(file, schema, factor, _map_time_range(model, *times_us))
        first_row += row_count
