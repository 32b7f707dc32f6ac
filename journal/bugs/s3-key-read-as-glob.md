# An S3 key with brackets loaded another object

**Found by.** The independent test of clients.

**Symptom.** `s3://bucket/report[1].csv` loaded `report1.csv`.

**Cause.** Only local paths were looked up before they were read as globs.

**Fix.** An object or prefix with the exact name wins. Cost: one more lookup for each glob.

**Test.** `test_load_reads_prefixes_globs_and_objects_from_s3`.
