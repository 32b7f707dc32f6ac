"""Hosts of two releases derive the reference of a pilot report separately, so its bytes must not change."""

import msgspec

from draftmark.model.fitting.pilots import _create_counts_plan
from draftmark.model.fitting.settings import FittingSettings
from tests.model.local_table import create_rows

RELEASED_SCHEMA_FIELDS = (
    "name columns table_id time_column group_columns placement retention_us fixed_placement_column truncated_tick "
    "truncation_number deletion_count tombstone_tick origin may_be_outdated dropped_tick has_complete_keys owner_id "
    "unmodeled_columns primary_key first_tick"
)


def test_reference_has_only_the_schema_fields_of_the_previous_release():
    schema, _ = create_rows("CREATE TABLE events (lane TEXT, amount BIGINT)", ["a"], [1])
    reference = _create_counts_plan(msgspec.structs.replace(schema, lineage_id="1"), FittingSettings()).reference
    assert list(msgspec.to_builtins(reference.header.schema)) == RELEASED_SCHEMA_FIELDS.split()
    assert reference.data == _create_counts_plan(schema, FittingSettings()).reference.data
