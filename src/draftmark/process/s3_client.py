"""Connects to S3."""

import re

import pyarrow.fs

_RETRY_COUNT = 10  # The delays double, and add up to 26 s.
# Arrow raises OSError for every failure, and names the SDK's error only in its message.
_TRANSIENT_ERROR_PATTERN = re.compile(
    r"AWS Error (NETWORK_CONNECTION|REQUEST_TIMEOUT|INTERNAL_FAILURE|SERVICE_UNAVAILABLE|SLOW_DOWN|THROTTLING"
    r"|UNKNOWN \(HTTP status (408|429|50[0234])\))"
)


def is_transient_error(error: Exception) -> bool:
    return _TRANSIENT_ERROR_PATTERN.search(str(error)) is not None


def connect_s3(**options: str | None) -> pyarrow.fs.S3FileSystem:
    """Return a file system that repeats each request after a transient error."""
    retry_strategy = pyarrow.fs.AwsDefaultS3RetryStrategy(_RETRY_COUNT)
    return pyarrow.fs.S3FileSystem(**options, request_timeout=60, retry_strategy=retry_strategy)
