"""What clients and gateways agree on about idempotency keys."""

from draftmark.errors import DraftmarkError, ErrorCode

# The record of a batch whose key starts with this never expires. `draftmark load` uses it for the parts of files.
PERMANENT_KEY_PREFIX = "permanent:"
STREAM_KEY_PREFIX = PERMANENT_KEY_PREFIX + "stream:"  # Like the position of its stream, it outlives TRUNCATE.
FINGERPRINT_SEPARATOR = "#"
MAX_IDEMPOTENCY_KEY_LENGTH = 512
MAX_LOOKUP_KEY_COUNT = 16


def split_fingerprint(idempotency_key: str) -> tuple[str, str]:
    """Split `permanent:NAME#FINGERPRINT`. The fingerprint is compared like the batch's rows, and is not in its key."""
    if not idempotency_key.startswith(PERMANENT_KEY_PREFIX):
        return idempotency_key, ""
    key, _, fingerprint = idempotency_key.partition(FINGERPRINT_SEPARATOR)
    return key, fingerprint


def check_idempotency_key(idempotency_key: str) -> None:
    if not (0 < len(idempotency_key) <= MAX_IDEMPOTENCY_KEY_LENGTH and idempotency_key.isprintable()):
        message = f"Idempotency-Key must have 1 to {MAX_IDEMPOTENCY_KEY_LENGTH} printable characters"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
