# Caveats of access and resources

The IDs are those of the list of 0.3.0's promises. Entries without a figure or a linked fix were judged from the code and the docs.

- **X36, plaintext, channel binding and removed CAs.** No leak by default. Plaintext beyond loopback needs
  `--allow-plaintext`. Channel binding helps only against a relay whose certificate the client accepts, which
  `sslmode=verify-full` excludes. A CA is trusted only if the operator installed it, and connections that it has already
  authenticated must end for its removal to mean anything. A reload promises to end none (O17), so that takes a restart.
- **X37, sessions after a new password.** [Fixed](bugs/session-outlives-password.md).
- **X38, deleted data on disk.** No statement or endpoint returns it. Reading it takes the servers' files, which hold all
  live rows too. On an idle node, a deleted text left the segments and models within 2 minutes, and the log within 11. A
  dropped column's values were still on disk then, as in PostgreSQL. The rows of a table that 0.2.0 dropped just before
  the upgrade stay because nothing records the drop; deleting tables that are merely unknown would lose data after a
  coordinator's loss.
- **X41, `/ready` and the query log.** [Fixed](bugs/ready-names-nodes.md) for the names and states of nodes. The reason, which
  O18 promises, is one of three fixed sentences. The query log holds no rows, and A9 promises it only through one failed node.
- **X48, stalls beside oversized requests.** No leak, loss or crash: the refusals are retryable, and a disconnected reader
  loses only a result that it can request again. A cancel request at another gateway matches no session.
  [One user no longer fills the limits](bugs/one-user-fills-limits.md). The latencies were not measured again.
- **X49, memory.** Of four simultaneous CSV batches of 500 MiB, one was stored and three got 429; the gateway and the node each
  peaked at 1.7 GiB. The [keys of all tables](bugs/keys-of-many-tables.md) now follow the model budget. Retraining still
  holds two sets of models, since the old ones must answer until then (S8).
- **X50, exits.** They lose nothing. A node whose write or fsync fails cannot know what the disk holds, so it exits and its
  peers take over. `draftmark cluster up` restarts a local cluster's processes. `consume` and `load` exit with an error,
  and a rerun resumes from the stored positions and keys.
- **X51, upgrades and sampling.** Outages only. Processes of different versions must refuse each other (O15), and a backup
  from before the upgrade is the way back. Neither the warning of `cluster up` nor the sample of `/ready` decides a commit or
  an answer: commits need their quorum, and answers state their lagging shards.
