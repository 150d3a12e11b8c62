# A block of updates that changed no row ended its node

**Found by** a model-run tester of the cluster's promises.

**Symptoms.** A READ COMMITTED block polled with an `UPDATE` by key that matched nothing, beside ingest. A node with a 1 GiB heap exited after 26 polls.

**Cause.** While a transaction has no changes, a point write prefetches its target rows and keeps their snapshot. The release of older snapshots missed that reference.

**Fix.** It now also drops the prefetched rows of statements and batches.

**Cost.** A catch-up reads those rows again.

**Test.** `OlderSnapshotTest.releasesSnapshotsOfWritesThatChangeNoRow`.
