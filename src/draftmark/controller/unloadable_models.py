"""Decides which files to rebuild from rows, once a gateway has reported that it cannot load them. No I/O."""

from collections.abc import Collection, Iterator
from typing import NamedTuple

from draftmark.controller.view import ModelRecord, RowRange, ViewManifest
from draftmark.rpc import Empty, Method
from draftmark.storage.model_files import FileReference

# Takes digests of model files. Gateways repeat it and await no response, so a controller that lacks it does no harm.
REPORT_UNLOADABLE_FILES = Method("report_unloadable_files", list[str], Empty)

MIN_BACKOFF_S = 10.0
_MAX_BACKOFF_S = 3600.0


class _Rebuild(NamedTuple):
    table_id: str
    rows: RowRange
    started_at_s: float
    backoff_s: float  # Before these rows are rebuilt again.


class UnloadableModels:
    """If the rebuilt file fails too, or its job is stuck, the plan is replaced as well, after a doubling backoff."""

    def __init__(self) -> None:
        self._rebuilds: list[_Rebuild] = []

    def choose_discarded_files(
        self, manifest: ViewManifest, digests: Collection[str], now_s: float
    ) -> list[FileReference]:
        self._rebuilds = [each for each in self._rebuilds if now_s - each.started_at_s < 2 * _MAX_BACKOFF_S]
        files: list[FileReference] = []
        for table_id, model in _find_models(manifest, digests):
            earlier = [each for each in self._rebuilds if each.table_id == table_id]
            earlier = [each for each in earlier if each.rows.overlaps_range(model.rows)]
            if any(now_s < each.started_at_s + each.backoff_s for each in earlier):
                continue
            backoff_s = min(max((2 * each.backoff_s for each in earlier), default=MIN_BACKOFF_S), _MAX_BACKOFF_S)
            self._rebuilds.append(_Rebuild(table_id, model.rows, now_s, backoff_s))
            files += filter(None, (model.file, model.plan if earlier else None))
        return files


def _find_models(manifest: ViewManifest, digests: Collection[str]) -> Iterator[tuple[str, ModelRecord]]:
    for table_id, table in manifest.tables.items():
        for version in table.list_versions():
            for model in version.models + version.upcoming_models:
                if model.file and model.file.digest in digests and (version.training_error or not model.needs_rebuild):
                    yield table_id, model
