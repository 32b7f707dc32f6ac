"""Connects to S3."""

import pyarrow.fs

_RETRY_COUNT = 10  # The delays double, and add up to 26 s.


def connect_s3(**options: str | None) -> pyarrow.fs.S3FileSystem:
    """Return a file system that repeats each request after a transient error."""
    retry_strategy = pyarrow.fs.AwsDefaultS3RetryStrategy(_RETRY_COUNT)
    return pyarrow.fs.S3FileSystem(**options, request_timeout=60, retry_strategy=retry_strategy)
