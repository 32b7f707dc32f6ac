"""Decodes successive manifests, each of which lists all tables, at the cost of the tables that have changed."""

import msgspec

from draftmark.controller.view import TableView, ViewManifest, decode_manifest
from draftmark.process.formats import LATEST_FORMATS

_RAW_DECODER = msgspec.msgpack.Decoder(dict[str, msgspec.Raw])


class ManifestDecoder:
    def __init__(self) -> None:
        self._encoded_tables: dict[str, msgspec.Raw] = {}  # Of the last manifest, by table id.
        self._tables: dict[str, TableView] = {}

    def decode_manifest(self, content: bytes) -> ViewManifest:
        """An unchanged table has the same `TableView` object as in the last result."""
        if content[0] > LATEST_FORMATS.view:
            return decode_manifest(content)  # It raises the error for an unknown version.
        fields = _RAW_DECODER.decode(content[1:])
        encoded = _RAW_DECODER.decode(fields["tables"])
        changed = {key: table for key, table in encoded.items() if table != self._encoded_tables.get(key)}
        manifest = decode_manifest(content[:1] + msgspec.msgpack.encode({**fields, "tables": changed}))
        tables = self._tables | manifest.tables
        self._encoded_tables, self._tables = encoded, {key: tables[key] for key in encoded}
        return msgspec.structs.replace(manifest, tables=self._tables)
