# A key that one commit inserted and deleted was not validated

**Found by** two model-run testers, of histories and of transactions.

**Symptoms.** A node with a slightly stale snapshot upserted and deleted a key that another node had just inserted. It reported `DELETE 1`, and the
other row stayed (41 of 500 attempts). Two autocommit statements that shared a commit did the same, and the key had two winners.

**Cause.** A commit listed only its net changes, so neither the owner nor a rebase saw the key.

**Fix.** `TransientKeys` finds the deleted staged rows whose keys the view lacks, also in files and in chunks that were replaced. The commit lists
those of the in-memory chunk in `absent_keys`. For the others, any new row makes the writer revalidate. Treating every concurrent insert as a conflict
would be simpler, but would fail blocks that share no key.

The first version also took a row that was updated and then deleted for an inserted key, so that any rebase conflicted. A model-run tester of the fix
found that.

**Cost.** One key lookup for each deleted staged row of the chunk. Commits have two new optional fields, which replay ignores. Not measured.

**Test.** `StaleSnapshotTest.validatesKeyThatWasInsertedAndDeleted`.
