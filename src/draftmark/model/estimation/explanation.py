"""The lines of EXPLAIN that say what a query reads, and how wide its intervals are."""

from collections.abc import Iterator, Sequence
from contextlib import suppress

import numpy as np

from draftmark.errors import DraftmarkError
from draftmark.model.estimation.conditions import compile_conditions
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Measure
from draftmark.sql.execution.precision import convert_to_floats


def describe_synopses(view: SynopsisView, aggregation: Aggregation) -> list[str]:
    lines = [f"Model of {each.row_count:,} rows, of which {each.sample_rate:.2%} are sampled" for each in view.synopses]
    with suppress(DraftmarkError):  # Complete samples, and the top values of an identifier, need no grouping.
        if any(stored.level for stored in view.synopses):
            conditions = compile_conditions(view, aggregation.predicate)
            for choice in Grouping(view, aggregation.group_keys, conditions).get_choices(conditions):
                strata = f"{len(choice.strata):,} strata by {' and '.join(choice.columns)}"
                lines[choice.synopsis_index] += f": reads {strata if choice.columns else 'the whole table'}"
                lines[choice.synopsis_index] += f" in {choice.part_count:,} parts" * bool(choice.open_axes)
            lines += ["Only the sampled rows decide a part of the filter"] * bool(conditions.remainder)
    return lines


def describe_measures(measures: Sequence[Measure], groups: GroupEstimates) -> Iterator[str]:
    for measure, interval in zip(measures, groups.measures, strict=True):
        name = f"{measure.function.upper()}({measure.column or ('expression' if measure.expression else '*')})"
        estimates, low, high = map(convert_to_floats, (interval.estimate, interval.low, interval.high))
        if not len(indices := np.flatnonzero(np.abs(estimates) > 0)):
            yield f"{name}: no group has a nonzero estimate"
            continue
        pairs = [np.array([low, high]), *([groups.limits[measure]] if measure in groups.limits else [])]
        width, *limits = (np.median((pair[1] - pair[0])[indices] / np.abs(2 * estimates[indices])) for pair in pairs)
        yield f"{name}: median half-width {width:.3%}" + "".join(f", within hard limits of {x:.3%}" for x in limits)
