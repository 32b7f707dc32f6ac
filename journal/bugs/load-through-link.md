# A file was stored again through a link

**Found by.** The independent test of clients.

**Symptom.** After `load data/`, `load data/latest`, a link to `day=2`, stored the file again with a NULL day. A link to
the file did the same.

**Cause.** Partition values came only from the path as spelled.

**Fix.** A path has its target's values unless it has one that the target lacks, which is the rule by which one command
already dropped links. Resolving every link was rejected: a content store gives values to links only. Cost: a file that
0.3.0 loaded through such a link is refused until `--exclude-column` names the target's columns.

**Test.** `test_path_through_a_link_has_the_partition_values_of_its_target`.

The independent test of this fix found that one command dropped a link `day=3` to the directory `day=2`, which 0.3.0 and
a separate command stored. Such a link may be a partition or an alias, as `day=latest` is, so a command with both paths
is now refused: `test_directory_links_with_other_partition_values_are_refused`.
