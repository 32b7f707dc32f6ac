"""Stores the files of `draftmark load`, and resumes one that was begun before the table's columns changed."""

import copy
from collections.abc import Iterator
from itertools import chain

from rich.progress import Progress

from draftmark.catalog.schema import TableSchema
from draftmark.cli.load_inputs import ValidatedFile, validate_file
from draftmark.cli.load_keys import derive_file_key
from draftmark.client import Client
from draftmark.client.layouts import MISMATCH_CODES, PartLayout, get_current_layout, list_retry_layouts, try_layouts
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.files import InputFile
from draftmark.ingest.decoding.names import are_names_alike
from draftmark.ingest.insert_result import InsertResult
from draftmark.ingest.keys import FINGERPRINT_SEPARATOR


class FileLoader:
    def __init__(self, client: Client, schema: TableSchema, files: dict[str, InputFile], load_id: str) -> None:
        """`schema` is public. Call this before `files` are validated, which changes their notations."""
        self._client = client
        self._load_id = load_id
        stored = client.refresh_table(schema, includes_dropped=True) if schema.table_id else schema
        current = get_current_layout(stored)
        self._layout = current if current.schema.columns == schema.columns else PartLayout(schema, current.is_wide)
        self._retry_layouts = list_retry_layouts(stored)
        self._dropped_names = [column.public_name for column in stored.columns if column.is_dropped]
        self._has_earlier_names = any(column.is_dropped or column.renamed_to for column in stored.columns)
        self._unread_files = copy.deepcopy(files)
        self._outdated_names: set[str] = set()  # Of the files that were validated with earlier columns.

    def validate_file(self, name: str, file: InputFile, progress: Progress) -> ValidatedFile:
        """Only a file that an earlier load has begun may have dropped or renamed columns."""
        schema = self._layout.schema
        try:
            validated = validate_file(name, file, schema, progress)
        except DraftmarkError as error:
            if error.code in MISMATCH_CODES and self._has_earlier_names and (started := self._find_started_file(name)):
                return started
            raise
        if self._dropped_names and len(validated.digests) > 1:  # The key can depend on a dropped partition column.
            keys = [derive_file_key(digest, self._load_id) for digest in validated.digests.values()]
            used_keys = self._client.find_used_keys(schema, keys)
            if used_keys and derive_file_key(validated.digest, self._load_id) not in used_keys:
                return self._find_started_file(name) or validated
        return validated

    def insert_file(self, file: ValidatedFile, parallelism: int) -> Iterator[InsertResult]:
        def send_first_part(reading: tuple[PartLayout, ValidatedFile]) -> Iterator[InsertResult]:
            layout, validated = reading
            # Options that change only later parts must conflict in part 0, before a row is stored.
            key = derive_file_key(file.digest, self._load_id) + FINGERPRINT_SEPARATOR + validated.fingerprint
            tables = validated.read_rows(layout.schema)
            results = self._client.insert_parts(layout.schema, tables, key, parallelism, layout)
            return chain([next(results)], results)

        def iterate_readings() -> Iterator[tuple[PartLayout, ValidatedFile]]:
            if file.name not in self._outdated_names:
                yield self._layout, file
                if not self._is_started(file):
                    return
            yield from (each for each in self._iterate_readings(file.name) if each[1].digest == file.digest)

        return try_layouts(iterate_readings(), send_first_part)

    def _is_started(self, file: ValidatedFile) -> bool:
        return bool(self._client.find_used_keys(self._layout.schema, [derive_file_key(file.digest, self._load_id)]))

    def _find_started_file(self, name: str) -> ValidatedFile | None:
        started = next((file for _, file in self._iterate_readings(name) if self._is_started(file)), None)
        if started:
            self._outdated_names.add(name)
        return started

    def _iterate_readings(self, name: str) -> Iterator[tuple[PartLayout, ValidatedFile]]:
        """Yield each layout in which the file is valid, also with the dropped columns that the command excludes."""
        excluded_names = self._unread_files[name].notation.excluded_names
        kept_names = {each for each in excluded_names if any(are_names_alike(each, n) for n in self._dropped_names)}
        for layout in self._retry_layouts:
            for names in dict.fromkeys([excluded_names, excluded_names - kept_names]):
                file = copy.deepcopy(self._unread_files[name])
                file.notation.excluded_names = names
                try:
                    validated = validate_file(name, file, layout.schema, Progress(disable=True))
                except DraftmarkError as error:
                    if error.code not in MISMATCH_CODES:
                        raise
                else:
                    yield layout, validated
