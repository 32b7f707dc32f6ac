"""The restore of a backup's SQL views."""

import hashlib
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from draftmark.sql.query_log_table import QUERY_LOG_TABLE
from draftmark.sql.views import ViewDefinition


def translate_views(views: Iterable[ViewDefinition], table_ids: Mapping[str, str]) -> list[ViewDefinition]:
    """Return the views that read only restored tables, bound to those, each after the views that it reads.

    `table_ids` maps the id of each table in the backup to that of its copy. The ids of the views derive from those, so
    a resumed restore recognizes its own.
    """
    relation_ids = {**table_ids, QUERY_LOG_TABLE.table_id: QUERY_LOG_TABLE.table_id}
    pending, translated = list(views), []
    while ready := [view for view in pending if all(each.relation_id in relation_ids for each in view.bindings)]:
        for view in ready:
            bindings = tuple(replace(each, relation_id=relation_ids[each.relation_id]) for each in view.bindings)
            source_ids = "/".join([view.view_id, *(each.relation_id for each in bindings)])
            view_id = hashlib.sha256(source_ids.encode()).hexdigest()[:16] if bindings else view.view_id
            relation_ids[view.view_id] = view_id
            translated.append(replace(view, view_id=view_id, bindings=bindings))
        pending = [view for view in pending if view.view_id not in relation_ids]
    return translated
