# The test of interrupted passes failed on unchanged code

**Found by** a run of `scripts/test` on a busy host: traced memory grew by 76,131 bytes, against a limit of 68,800.

**Cause.** Nothing leaked. numba creates an attribute name for each argument that it unboxes, and CPython's type cache keeps up to 4,096 of those strings, by address.
The test measured that cache filling. Successive batches of 100 queries grew by 54,249, 19,134, 11,113, 4,622 and 2,719 bytes, nearly all in strings of 57 bytes.
The first guess, allocations of other threads, was wrong.

**Fix.** The test empties the cache before each measurement. The same batches then grow by 48, 1,152, 0, 0 and 0 bytes. Its limit is unchanged.
