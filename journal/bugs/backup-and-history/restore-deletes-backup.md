# A restore into the backup's own prefix deleted the backup

**Found by** a model-run tester of operations.

**Symptom.** With `storage.s3` set to the location of the backups, `restore` deleted their data files, and then failed.

**Cause.** Storage without a topology counted as empty, and the restore cleared each database's prefix, under which a location keeps its files too.

**Fix.** A restore, and a compute node that would create a cluster, refuse storage that holds backups. A restore deletes only under the random prefix
of an incomplete restore. A manifest names its cluster, and a backup refuses a location whose newest manifest names another: a restored cluster's
backup would otherwise have become the original's newest. Manifests without an id are matched by their database ids.

**Cost.** A restored cluster needs a new location.

**Tests.** `BackupTest.refusesToRestoreIntoTheLocation` and `refusesTheLocationOfTheOriginalCluster`.
