"""The restore of a backup's SQL views."""

import hashlib
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError
from draftmark.gateway.sql_views import MAX_VIEW_COUNT, encode_view
from draftmark.sql.query_log_table import QUERY_LOG_TABLE
from draftmark.sql.views import Relations, ViewDefinition


def sort_views(views: Iterable[ViewDefinition]) -> list[ViewDefinition]:
    """Return each view after the views that it reads."""
    pending, ordered = {view.view_id: view for view in views}, []
    while ready := [view for view in pending.values() if pending.keys().isdisjoint(_list_input_ids(view))]:
        ordered += [pending.pop(view.view_id) for view in ready]
    return ordered


def select_views(sorted_views: Iterable[ViewDefinition], table_ids: Iterable[str]) -> set[str]:
    """Return, among other ids, those of the views that read one of `table_ids` or no stored table."""
    reading_ids, constant_ids = set(table_ids), {QUERY_LOG_TABLE.table_id}
    for view in sorted_views:
        if not reading_ids.isdisjoint(_list_input_ids(view)):
            reading_ids.add(view.view_id)
        elif constant_ids.issuperset(_list_input_ids(view)):
            constant_ids.add(view.view_id)
    return reading_ids | constant_ids


def _list_input_ids(view: ViewDefinition) -> list[str]:
    return [binding.relation_id for binding in view.bindings]


def rebind_view(view: ViewDefinition, relation_ids: Mapping[str, str]) -> ViewDefinition:
    """An input that `relation_ids` lacks keeps its id."""
    bindings = (
        replace(each, relation_id=relation_ids.get(each.relation_id, each.relation_id)) for each in view.bindings
    )
    return replace(view, bindings=tuple(bindings))


def find_matching_copies(view: ViewDefinition, copies: Mapping[str, TableSchema], tick: int) -> dict[str, str]:
    """Map the id of each input of `view`, from the backup of `tick`, to that of its copy, if `view` can read the copy.

    A binding resolves columns by index, and the copy from another backup may have added its own columns since.
    """
    table_ids = {}
    for binding in view.bindings:
        if (schema := copies.get(binding.relation_id)) and schema.origin:
            bound_columns = {(index, name) for index, name in enumerate(binding.column_names) if name}
            if schema.origin.tick == tick or bound_columns.issubset(enumerate(each.name for each in schema.columns)):
                table_ids[binding.relation_id] = schema.table_id
    return table_ids


def translate_view(view: ViewDefinition, relation_ids: Mapping[str, str], relations: Relations) -> ViewDefinition:
    """Return the backup's `view` as the target, which has `relations`, has it or would have it.

    `relation_ids` maps ids in the backup to those in the target. A new view's id derives from those of its inputs, so
    a resumed restore recognizes its own.
    """
    bound = rebind_view(view, relation_ids)
    if (existing := relations.views.get(view.name)) and (existing.sql, existing.bindings) == (view.sql, bound.bindings):
        return existing
    source_ids = "/".join([view.view_id, *_list_input_ids(bound)])
    return replace(bound, view_id=hashlib.sha256(source_ids.encode()).hexdigest()[:16]) if view.bindings else view


def find_obstacle(view: ViewDefinition, relations: Relations) -> str | None:
    """Return why `view` cannot be created."""
    if view.name in relations:
        return "its name is in use"
    if len(relations.views) >= MAX_VIEW_COUNT:
        return f"the cluster has {MAX_VIEW_COUNT} views"
    if name := next((each.name for each in view.bindings if not relations.has_relation_id(each.relation_id)), None):
        return f'it reads "{name}", which was not restored'
    return _find_planning_error(view, relations)


def _find_planning_error(view: ViewDefinition, relations: Relations) -> str | None:
    try:
        relations.plan_view(view)
    except DraftmarkError as error:
        return error.message
    return None


def plan_moved_view(name: str, table_ids: Mapping[str, str], relations: Relations) -> Mapping[str, bytes | None]:
    """Bind view `name` to the tables that replace the keys of `table_ids`, unless those lack one of its columns."""
    if (view := relations.views.get(name)) is None:
        return {}
    moved = rebind_view(view, table_ids)
    return {} if _find_planning_error(moved, relations) else encode_view(moved)
