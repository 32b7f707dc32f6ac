# A rebuild over a minute after the loss had no models

**Found by** the independent test of the coordinator.

**Symptom.** With an empty etcd started 80 s after the loss, every table was retrained. With a node missing, nothing was
answered.

**Cause.** The controller kept auditing files without a coordinator, and after 60 s the nodes deleted the manifest of the
older view in the copy.

**Fix.** A rebuild continues from the last view, which nodes store before it is published
(rebuild-moves-watermarks-back.md). The audit keeps the files of that view.

**Cost.** None beyond that of storing the view. A rebuild that needs `--accept-data-loss` still uses the view in its copy,
and may retrain.

**Test.** `test_rebuild_without_one_node_continues_from_the_last_view_and_its_models` in
`tests/views/test_lost_coordinator_data.py`.
