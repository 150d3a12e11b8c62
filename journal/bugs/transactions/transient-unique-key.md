# A unique key had two winners if one commit inserted and removed it

**Found by** two model-run testers, of indexes and of concurrency.

**Symptom.** Two inserts of one unique key both reported a row, and the first row survived the later `DELETE` of that key.

**Cause.** Only the primary keys of deleted staged rows were validated.

**Fix.** [`StepKeys`](reused-parent-key.md) has the unique keys of deleted staged rows too. The owner compares their hashes, and a rebase the concurrent rows.

**Cost.** A change of a row that the same transaction wrote looks up its old unique keys.

**Test.** `TransientKeyTest`.
