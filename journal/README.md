# Journal

Each file records one design decision, with the options' figures, the failures and the wrong guesses. A figure holds for the commit that
it was measured on. [Design decisions](../docs/design.md) summarizes the main ones, and [bugs/](bugs) has one report for each bug.
A section "Details of version 0.5.0" has the mechanisms and rare cases that the manual omits.

## Models and intervals

- [Intervals from the sample's residuals](design-based-intervals.md)
- [The precision of answers from synopses](synopsis-estimate.md)
- [General SQL on synopses](synopsis-general-sql.md)
- [Synopses against the models of 0.4.0](synopsis-comparison.md)
- [Exact totals and extremes on synopses](exact-totals.md)
- [Distinct counts of identifiers on synopses](distinct-count-sketches.md)
- [Many groups under a budget of sampled rows](many-groups-under-a-budget.md)
- [Outlines before a pass](outlines.md)
- [Generated columns](generated-columns.md)
- [Learned controls](learned-controls.md)
- [What `max_error_met` must cover](selection-errors.md)
- [Selection by an estimate, in any stage](selection-in-outer-queries.md)
- [Selections have three values](three-valued-selections.md)
- [Recorded weaknesses of estimates that remain](estimates-that-stay-poor.md)
- [The attack corpus on synopses](attack-corpus-on-synopses.md)
- [Deleting the mixtures](deleting-the-mixtures.md)
- [The auditor's test](auditor.md)
- [Dividing a budget of sampled rows](budget-allocation.md)
- [The regression of the models' errors](error-regression.md)
- [Accuracy at 60 TB](sixty-terabytes.md)

## Training

- [Fitting synopses: plans, resolutions and streams](synopsis-fitting.md)
- [The byte format of a synopsis](synopsis-coding.md)
- [The nodes' jobs: plans, deltas, windows, additions and subtractions](synopsis-jobs.md)
- [Scheduling synopses](synopsis-schedule.md)
- [Atypical windows](atypical-windows.md)
- [The nodes' CPU per row, and the cost of a small batch](node-cpu.md)
- [Sending models to gateways](model-transfer.md)
- [Isolating tables in model refresh](table-isolation.md)
- [Ticks on a loaded host](ticks-under-load.md)

## Serving queries

- [Serving 2,000 queries/s from synopses on one host](serving-on-synopses.md)
- [One store of synopses for each gateway host](synopsis-store.md)
- [The speed of queries on synopses](synopsis-query-speed.md)
- [The speed of estimation, second round](estimation-speed.md)
- [One kernel for a pass](pass-kernel.md)
- [The effort of a query under load](query-effort.md)
- [A request's cost outside the models](request-cost.md)
- [The request path outside planning](request-path.md)
- [The SQL layer's cost per query](sql-layer-cost.md)
- [Caching statements without their filter](statement-templates.md)
- [Sharing queries among the gateways of a host](query-offloading.md)
- [Deadlines, cancellation, byte budgets and fair shares](query-budgets.md)
- [The gateway's own CPU, and behaviour under overload](gateway-cpu-and-admission.md)
- [Where a streaming gateway's CPU goes, and overload on slow hosts](gateway-serving-cost.md)
- [The gateway's tail latency, overload and refinement under load](gateway-tail-latency.md)
- [Sharing majority reads among a host's gateways](shared-majority-reads.md)
- [A lease on the published view](view-lease.md)
- [Estimates without the coordinator's quorum](reads-without-quorum.md)
- [A steady state on one host](steady-state.md)
- [Slow builds and the tail](slow-builds.md)

## Scans and refinement

- [The exact scan](exact-scan.md)
- [Aggregating packed columns](exact-scan-kernel.md)
- [One user's exact queries beside the estimates of others](scan-isolation.md)
- [Refinement: what to scan, and when not to](refinement.md)
- [A scan replaces a slower model](scan-replaces-slow-model.md)
- [Refinement and audits at 60 TB](scans-at-scale.md)
- [Early failover for waiting queries](early-failover.md)

## SQL, clients and access

- [The SQL front end](sql-front-end.md)
- [Everyday SQL: views, INSERT, streamed rows and text keys](everyday-sql.md)
- [One bound on the evaluation of expressions](bounded-evaluation.md)
- [Row expressions, joins and the rest of an analyst's SQL](row-expressions-and-joins.md)
- [Intervals of expressions](intervals-of-expressions.md)
- [The PostgreSQL protocol](postgres-protocol.md)
- [Agreeing with PostgreSQL](postgres-semantics.md)
- [Answers that are safe without their bounds](safe-postgres-answers.md)
- [Grants and the query log](grants-and-query-log.md)
- [Roles, ownership and sign-in through identity providers](roles-and-sign-in.md)
- [DDL visibility: a lease on the catalog](catalog-lease.md)
- [Changing a table that is in use](table-changes.md)
- [Quotas, and the query log as a table](quotas-and-query-log.md)

## Ingest and storage

- [Exactly-once writes with bounded memory](exactly-once.md)
- [An abandoned write is not stored after a later one](write-order.md)
- [Ingest throughput](ingest-throughput.md)
- [One piece per host](host-pieces.md)
- [A retry after `recover-shard` stores the lost rows](lost-pieces.md)
- [Primary keys: one version of each event](primary-keys.md)
- [One bit-packed encoding for the network, the log and segments](bit-packed-rows.md)
- [Row encodings in the log and in Parquet](row-storage.md)
- [The write-ahead log and snapshots](write-ahead-log.md)
- [Decoding and loading files](loading.md)
- [Total rows in delimited files](total-rows.md)
- [Exactly-once streams](streams.md)
- [Backup and restore](backup.md)
- [Disk reserves](disk-reserves.md)
- [Routing maps and gateway memory](unbounded-growth.md)

## Replication and the control plane

- [The replication protocol](replication-protocol.md)
- [The replication simulator](replication-simulator.md)
- [The coordinator and the controller](coordinator.md)
- [Rebuilding a lost coordinator](coordinator-rebuild.md)
- [Recorded limits of recovery and retention in 0.5.0](limits-of-recovery-0.5.0.md)
- [Assumptions about etcd](etcd-assumptions.md)
- [The topology's fan-out](topology-fanout.md)
- [Controller handover and manifest recovery](controller-handover.md)
- [A controller's takeover at 1,000 hosts](controller-takeover.md)
- [Publishing watermarks](watermark-publishing.md)
- [Cut links and slow disks](cut-links-and-slow-disks.md)
- [A node that is slow, not dead](slow-nodes.md)
- [Balancing by bytes](byte-balancing.md)
- [Rolling upgrades](rolling-upgrades.md)
- [A new version beside a running cluster](version-check.md)
- [RPC](rpc.md)
- [Starting processes](processes.md)
- [Dependency bounds](dependency-bounds.md)

## Benchmarks and fault tests

- [The accuracy suite](accuracy-suite.md)
- [The benchmark harness](benchmark-harness.md)
- [The baseline](baseline.md)
- [Runs on many machines](scale.md)
- [1,000 hosts with the synopses of 0.5.0](thousand-hosts.md)
- [Fault testing on real processes](fault-testing.md)
- [Fault measurements of earlier versions](fault-measurements.md)
- [Cut links and slow disks on twelve machines](faults-on-twelve-machines.md)
- [Reviews of changed tests](test-reviews.md)

## Independent tests, and lists of bugs

- [The recorded check of 0.5.0: each promise under faults](recorded-check-0.5.0.md)
- [Open bugs of the cluster in 0.4.0](cluster-bugs.md)
- [A check of combined features for lost, repeated and wrong rows](combined-row-check.md)
- [An independent attack on coverage](coverage-attack.md)
- [The known bugs of 0.3.0](known-bugs.md)
- [The known bugs of 0.5.0](known-bugs-0.5.0.md)
- [Bugs of SQL, the PostgreSQL protocol and the console, after 0.4.0](bugs-of-sql-and-clients.md)
- [Reports on loading, streams and backups in 0.4.0](reports-on-loading-streams-and-backups.md)
- [Caveats of access and resources](caveats-of-access-and-resources.md)
- [The caveats of 0.3.0 about answers](caveats-of-answers.md)
- [The caveats of loading, streaming and backups](caveats-of-loading.md)
- [Caveats of replication and recovery](caveats-of-recovery.md)
- [Caveats of table changes, retention and scale](caveats-of-tables-and-retention.md)
- [An independent check of exact mode, loading and output](independent-check.md)
- [Independent test of the cluster fixes of 0.5.0](independent-test-cluster-0.5.0.md)
- [An independent test of model answers on clusters](independent-test-cluster-answers.md)
- [Independent test of retries, loading, streams and backups before 0.5.0](independent-test-data-0.5.0.md)
- [Independent test of the estimator and learned controls](independent-test-estimator-and-controls.md)
- [Independent test of views, INSERT, streamed rows, generated columns and roles](independent-test-everyday-sql.md)
- [Independent test: primary keys, small batches and the request path](independent-test-keys-and-requests.md)
- [The independent test of the core](independent-test-of-the-core.md)
- [Independent test of the fixes to SQL and the clients](independent-test-sql-0.5.0.md)
- [Independent test of teams, sign-in and changing feeds, and the release checks of 0.5.0](independent-test-teams-and-sign-in.md)
- [Independent test of the synopses](independent-test-synopses.md)
- [Independent test of the synopses on a cluster](independent-test-synopsis-cluster.md)
- [Independent tests of the fixes of wrong answers](independent-tests-of-answers.md)
- [Independent tests of the clients and of the gateway's guards](independent-tests-of-clients.md)
- [Independent tests of backup, recovery, upgrade and membership](independent-tests-of-recovery.md)
- [Independent tests of the storage fixes](independent-tests-of-storage.md)

## The mixture models of 0.4.0 and earlier, which were replaced

- [The first result on `ad_bids`](ad-bids-first-result.md)
- [Benchmarks of the mixtures](benchmarks-of-the-mixtures.md)
- [The first result on `cdn_requests`](cdn-requests-first-result.md)
- [The first result on `mobile_usage`](mobile-usage-first-result.md)
- [Raising the settled certified share](certified-share.md)
- [Scanning live deltas](delta-scans.md)
- [The mixture's error model](error-model.md)
- [Estimation CPU across keys and windows](estimation-cpu.md)
- [Vectors across keys and groups](estimation-vectors.md)
- [60 TB within a budget](history.md)
- [Calibrating the intervals](interval-calibration.md)
- [A survey of all suite tables, before and after the last interval fixes](interval-survey.md)
- [The wrong intervals of single keys](key-interactions.md)
- [The leaf format](leaf-format.md)
- [Integrating eight leaves per vector](leaf-vectors.md)
- [The model format: a mixture, calibrated on exact marginals](mixture-format.md)
- [An independent check of the mixture models](mixture-independent-check.md)
- [Answering queries from mixtures and deltas](mixture-queries.md)
- [Training mixtures in the cluster](mixture-training.md)
- [The models of 0.4.0, as a baseline for a new format](models-baseline-0.4.0.md)
- [The CPU time of an estimate](query-kernel.md)
- [The cost of an estimate outside the leaves](query-planning.md)
- [The CPU of a host's report](report-kernels.md)
- [Rollups beside the mixture](rollups.md)
- [Accuracy under ingest](streaming-accuracy.md)
- [Keeping training ahead of the ingest](training-backlog.md)
- [The cost of training and of the first start](training-cost.md)
- [Scheduling training](training-schedule.md)
- [Where the time goes](where-the-time-goes.md)
- [Extending windows instead of retraining them](window-extensions.md)
- [The CPU of a window's cells](window-kernels.md)
- [Wrong answers from models](wrong-model-answers.md)
