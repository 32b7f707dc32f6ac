"""The idempotency keys of `draftmark load`. They are part of the stored format."""

import os
from collections import Counter

import msgspec
import xxhash

from draftmark.catalog.schema import TableSchema
from draftmark.cli.load_inputs import ValidatedFile, name_file_in_errors
from draftmark.cli.load_overlap import refuse_stored_rows
from draftmark.client import Client
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.files import PartitionValues
from draftmark.ingest.decoding.names import spell_name
from draftmark.ingest.decoding.paths import parse_partitions
from draftmark.ingest.keys import FINGERPRINT_SEPARATOR, PERMANENT_KEY_PREFIX

_OTHER_CHOICE_CAUSE = "its contents are stored with another choice of the NAME=VALUE directories as columns"
_RESPELLED_CAUSE = (
    "this or an earlier load has its contents and partition values, below directories that are spelled differently; "
    "leave the file out, or, if its rows are new, load it alone with a --load-id"
)


def derive_file_key(digest: bytes, load_id: str) -> str:
    return PERMANENT_KEY_PREFIX + xxhash.xxh3_128_hexdigest(digest + os.fsencode(load_id))


def find_started_files(
    client: Client, schema: TableSchema, files: list[ValidatedFile], load_id: str, accepts_duplicates: bool
) -> set[str]:
    """Return the names of the files that an earlier load has begun. Refuse a file that one stored under another key."""
    own_keys = {derive_file_key(file.digest, load_id): file.name for file in files}
    other_keys = {
        file.name: {derive_file_key(digest, load_id): choice for choice, digest in file.digests.items()}
        for file in files
    }
    value_keys = {file.name: _derive_value_key(file, load_id) for file in files if file.partition_values}
    value_key_counts = Counter(value_keys.values())
    default_keys = {file.name: derive_file_key(file.digest, "") for file in files}
    keys = set(own_keys).union(value_key_counts, *other_keys.values(), default_keys.values())
    used_keys = client.find_used_keys(schema, list(keys))
    started_names = {name for key, name in own_keys.items() if key in used_keys}
    is_checked = not (schema.has_complete_keys or accepts_duplicates)
    may_be_unrecorded = is_checked and client.has_unrecorded_files(schema)
    for file in (file for file in files if file.name not in started_names):
        with name_file_in_errors(file.name):
            for key, choice in other_keys[file.name].items():
                if key in used_keys and key not in own_keys:
                    _require_null_partition(client, schema, file, choice, load_id)
            if value_key := value_keys.get(file.name):
                if value_key_counts[value_key] > 1:
                    raise DraftmarkError(ErrorCode.ALREADY_EXISTS, _RESPELLED_CAUSE)
                if value_key in used_keys:  # Conflicts, unless a load of this file stopped before its first row.
                    reserve_partitions(client, schema, file, load_id)
            # Version 0.3.0 reserved no value key. A --load-id for a file that has its default key asks for duplicates.
            if is_checked and (may_be_unrecorded or value_key) and default_keys[file.name] not in used_keys:
                try:
                    refuse_stored_rows(client, schema, file, may_be_unrecorded)
                except DraftmarkError:  # The rows may be those of a concurrent load of the file.
                    if not client.find_used_keys(schema, [derive_file_key(file.digest, load_id)]):
                        raise
    return started_names


def refuse_respelled_files(files: list[ValidatedFile]) -> None:
    """Refuse what `find_started_files` would refuse in a new table, before that table is created."""
    value_keys = {file.name: _derive_value_key(file, "") for file in files if file.partition_values}
    value_key_counts = Counter(value_keys.values())
    for name in (name for name, key in value_keys.items() if value_key_counts[key] > 1):
        with name_file_in_errors(name):
            raise DraftmarkError(ErrorCode.ALREADY_EXISTS, _RESPELLED_CAUSE)


def reserve_partitions(client: Client, schema: TableSchema, file: ValidatedFile, load_id: str) -> None:
    """Record the file's partition values in empty batches, before any row. A concurrent other choice conflicts.

    Two choices exclude each other if the paths of both loads have their union. So each load reserves every superset of
    its choice that its path has, in one order. A file without partitions reserves nothing.
    """

    def store_empty_batch(idempotency_key: str) -> None:
        list(client.insert_parts(schema, [], idempotency_key, parallelism=1))

    def reserve_key(key: str, conflict: DraftmarkError) -> None:
        try:
            store_empty_batch(f"{key}{FINGERPRINT_SEPARATOR}{file.digest.hex()}")
        except DraftmarkError as error:
            if error.code is not ErrorCode.IDEMPOTENCY_CONFLICT:
                raise
            raise conflict from None

    for choice in sorted(file.digests, key=lambda choice: (len(choice), sorted(choice))):
        if choice and choice >= file.partition_values:
            key = derive_file_key(file.digests[choice], load_id)
            reserve_key(f"{key}:choice", DraftmarkError(ErrorCode.IDEMPOTENCY_CONFLICT, _OTHER_CHOICE_CAUSE))
    if file.partition_values:
        reserve_key(_derive_value_key(file, load_id), DraftmarkError(ErrorCode.ALREADY_EXISTS, _RESPELLED_CAUSE))
    for name, value in parse_partitions(file.file.path).items():
        if value is None:
            store_empty_batch(_derive_null_key(file.digest, spell_name(name), load_id))


def _derive_value_key(file: ValidatedFile, load_id: str) -> str:
    """It is the same below month=01 and month=1, and after a column and its directories are renamed."""
    digest = file.digests[frozenset()] + msgspec.json.encode(file.stored_partition_values)
    return f"{derive_file_key(digest, load_id)}:choice-values"


def _derive_null_key(digest: bytes, partition_name: str, load_id: str) -> str:
    """Its record tells a NULL partition value from an ignored directory, which give a file the same digest."""
    return f"{derive_file_key(digest, load_id)}:null:{xxhash.xxh3_64_hexdigest(partition_name.encode())}"


def _require_null_partition(
    client: Client, schema: TableSchema, file: ValidatedFile, stored_choice: PartitionValues, load_id: str
) -> None:
    """The stored file is another one if its path had NULL for a directory that has a value in the path of `file`."""
    other_names = [name for name, _ in max(file.digests, key=len) - stored_choice]
    null_keys = [_derive_null_key(file.digests[stored_choice], name, load_id) for name in other_names]
    if not client.find_used_keys(schema, null_keys):
        advice = " (if 0.3.0 loaded them from a NULL partition, name that file in the command too)"
        raise DraftmarkError(ErrorCode.IDEMPOTENCY_CONFLICT, _OTHER_CHOICE_CAUSE + advice * bool(other_names))
