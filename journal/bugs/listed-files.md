# Globs, hidden files and links added or omitted rows

**Found by.** The independent test of connectors.

**Symptom.** A glob loaded a Delta Lake table's deleted rows. `.day=1.csv.Ab12` was loaded, a `latest` link loaded a
file twice, and a dangling link was omitted.

**Cause.** A table's log was seen only if the pattern matched it. The exception for `_id=1` directories applied to any
name with `=`. Arrow's listing hides links.

**Fix.** The ancestors of every listed file are checked for a log, on S3 too. The loader walks directories itself,
refuses a dangling link, and prints a repeated path and every ignored file.

**Cost.** Two `stat` calls for each directory. A command's only file, named by its own path, is not checked for a log.

**Test.** The last three tests of `tests/loading/test_paths.py`.

A later independent test on a real cluster loaded a directory with a link into a Delta Lake table, and a `?` glob of a
Hudi table: both were refused, and 0.3.0 stored both.
