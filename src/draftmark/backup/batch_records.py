"""Restores the records of permanent idempotency keys."""

import zstandard

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.backup_location import BackupLocation


def read_batch_records(location: BackupLocation, name: str) -> bytes:
    content = location.read_file(name)
    try:
        if zstandard.frame_content_size(content) < 0:  # On S3, format 1 wraps the frame in one without a size.
            content = _decompress_frame(content)
        return _decompress_frame(content)
    except zstandard.ZstdError as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"{location}/{name} is damaged: {error}") from None


def _decompress_frame(frame: bytes) -> bytes:
    """Unlike `zstandard.decompress`, does not allocate the size that a damaged header claims."""
    decompressor = zstandard.ZstdDecompressor().decompressobj()
    content = decompressor.decompress(frame)
    if not decompressor.eof or decompressor.unused_data:
        raise zstandard.ZstdError("it is not one whole frame")
    return content
