"""A table "events" with its models, and a lookup table "lookup"."""

import msgspec

from draftmark.bench.accuracy import SmallTable
from tests.model.local_table import LocalTable
from tests.model.model_helpers import infer_table


def build_events(state, columns, group_columns=(), lookup_columns=None):
    lookup_schema, lookup_rows = infer_table(lookup_columns or {"unused": [0]})
    lookup = SmallTable(msgspec.structs.replace(lookup_schema, name="lookup"), lookup_rows)
    return LocalTable.build_in_state(state, *infer_table(columns, *group_columns), lookup)
