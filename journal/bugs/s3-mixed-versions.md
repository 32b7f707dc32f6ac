# A replaced S3 object loaded as a mix of versions

**Found by.** The independent test of connectors.

**Symptom.** 400,000 rows had 334,077 distinct ids.

**Cause.** Each 16 MiB range was a request of its own.

**Fix.** The ETag, version id and modification time are compared before and after the copy.

**Cost.** One more HEAD request for each object.

**Test.** `test_replaced_object_and_delta_table_on_s3_are_refused` in `tests/client/test_commands.py`.

A later independent test on a real cluster replaced an NDJSON object of the same size on MinIO while a glob copied it:
the load was refused and stored nothing.
