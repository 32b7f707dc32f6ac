"""What clients and gateways agree on about idempotency keys."""

# The record of a batch whose key starts with this never expires. `draftmark load` uses it for the parts of files.
PERMANENT_KEY_PREFIX = "permanent:"
STREAM_KEY_PREFIX = PERMANENT_KEY_PREFIX + "stream:"  # Like the position of its stream, it outlives TRUNCATE.
FINGERPRINT_SEPARATOR = "#"


def split_fingerprint(idempotency_key: str) -> tuple[str, str]:
    """Split `permanent:NAME#FINGERPRINT`. The fingerprint is compared like the batch's rows, and is not in its key."""
    if not idempotency_key.startswith(PERMANENT_KEY_PREFIX):
        return idempotency_key, ""
    key, _, fingerprint = idempotency_key.partition(FINGERPRINT_SEPARATOR)
    return key, fingerprint
