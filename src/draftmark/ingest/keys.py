"""What clients and gateways agree on about idempotency keys."""

# The record of a batch whose key starts with this never expires. `draftmark load` uses it for the parts of files.
PERMANENT_KEY_PREFIX = "permanent:"
