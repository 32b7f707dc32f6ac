# The caveats of loading, streaming and backups

The documents of 0.3.0 had these caveats and contradictions. Each was checked for a loss, a duplicate, a changed value or a leak
under default settings.

| ID | Caveat | Today |
|---|---|---|
| X10 | `consume` stops, and `--skip-to` gives up records | A reserved batch no longer expires after 24 hours. Records that Kafka has deleted exist nowhere, so no fix is possible. A batch that changed by options is completed with the former options. Nothing is skipped without `--skip-to`. |
| X11 | A repeated backup does not read its files | Fixed: `bugs/backup-damage-undetected.md`. |
| X12 | A later backup makes a deletion final | A backup must equal the table at its watermark, and the user deleted those rows. It no longer deletes the files of an unfinished restore: `bugs/unrestorable-after-clock-error-or-backup.md`. |
| X13 | A backup can hold part of a batch, whose retry is refused | Unfinished batches are completed: `bugs/retries-after-restore.md`. The remaining refusals, which docs/backup.md lists, duplicate nothing, and concern no batch that was acknowledged before the command. |
| X14 | A cut load expires; a restore may start again | It can be completed at any time, unless one shard has 50,000 unfinished batches. A restore starts again only if the backup has changed, and loses nothing by it. |
| X16 | Values are changed as documented | Rounding to a `NUMERIC` scale, microseconds and a date without an offset are what the column's type holds. CSV has no NULL, and writers that quote every field write it as `""`; a file that means the empty text by it does lose that difference. The rule stays, because it is promised, and changing it would make the files of 0.3.0 conflict. Skipped names are printed. |
| X17 | A resend without a key, or after 25 hours, is stored again | Without a key, it equals a new batch of the same rows, so no fix is possible. A `permanent:` key does not expire. |
| X18 | A repeated Python `insert` needs the caller's key | Likewise: two calls with equal rows may be two batches. Retries within one call share a key. |
| X19 | What 0.2.0 stored is stored again | Refused or completed: `bugs/retries-across-0.2-upgrade.md`, and `bugs/file-and-topic-identity.md`, which shows what cannot be known. |
| X20 | A backup omits ordinary keys | Fixed: `bugs/retries-after-restore.md`. |
| X21 | An edited file, a new id or a dead letter is stored again | An edited file cannot be told from a new export with some equal rows. A new id is the request to store again. Kafka and the position share no transaction, so a dead letter is either repeated or lost; it is no row, and its headers identify a repetition. |
| X22 | An unacknowledged batch can be partly visible | No acknowledged row is lost, and a retry with the key stores the rest once. A batch is whole from the watermark in its response. |
| X40 | Secrets in backups and arguments | Files have mode 0600, and hold verifiers, which a restore needs, but no password. AWS keys go only to nodes that have proved the cluster's secret, over TLS or loopback unless `--allow-plaintext` is set. The registry's password is refused as an argument. |

| Contradiction | Settled |
|---|---|
| 8: how long a file is known | Until `TRUNCATE` or `DROP TABLE`, which remove its rows, so it is never in the table twice. For 0.2.0, see X19. |
| 9: `load` after a restore, against refused retries | The promise holds for a load that was cut; see X13. |
| 12: the registry's password in an argument | It is read from the environment: `bugs/consume-advice-and-options.md`. |
