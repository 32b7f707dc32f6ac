"""The idempotency keys of `draftmark load`. They are part of the stored format."""

import os

import xxhash

from draftmark.cli.load_inputs import ValidatedFile, name_file_in_errors
from draftmark.client import Client
from draftmark.client.connection import DEFAULT_PARALLELISM
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.keys import PERMANENT_KEY_PREFIX
from draftmark.schema import TableSchema


def derive_file_key(digest: bytes, load_id: str) -> str:
    return PERMANENT_KEY_PREFIX + xxhash.xxh3_128_hexdigest(digest + os.fsencode(load_id))


def find_started_files(client: Client, schema: TableSchema, files: list[ValidatedFile], load_id: str) -> set[str]:
    """Return the names of the files that an earlier load has begun. Refuse a file that one stored under another key."""
    own_keys = {derive_file_key(file.digest, load_id): file.name for file in files}
    other_keys = {
        file.name: {derive_file_key(digest, load_id) for digest in file.possible_digests}.difference(own_keys)
        for file in files
    }
    numbered_keys = {file.name: _derive_numbered_keys(file, load_id) for file in files}
    used_keys = client.find_used_keys(schema, list(set(own_keys).union(*other_keys.values(), *numbered_keys.values())))
    started_names = {name for key, name in own_keys.items() if key in used_keys}
    for name in (file.name for file in files if file.name not in started_names):
        with name_file_in_errors(name):
            if other_keys[name] & used_keys:
                message = "its contents are stored with another choice of the NAME=VALUE directories as columns"
                raise DraftmarkError(ErrorCode.IDEMPOTENCY_CONFLICT, message)
            if numbered_keys[name] & used_keys:
                message = "version 0.2.0 has loaded the file, and its load cannot be resumed; leave the file out"
                raise DraftmarkError(ErrorCode.ALREADY_EXISTS, message)
    return started_names


def _derive_numbered_keys(file: ValidatedFile, load_id: str) -> set[str]:
    """Return the keys of the batches that version 0.2.0 sent first. Their records last 24 hours."""
    digest = xxhash.xxh3_128(os.fsencode(f"{file.file.path.resolve()}\0{load_id}\0"))
    with name_file_in_errors(file.name), file.file.path.open("rb") as stream:
        while block := stream.read(1 << 20):
            digest.update(block)
    return {f"load-1-{digest.hexdigest()}-{index}" for index in range(DEFAULT_PARALLELISM)}
