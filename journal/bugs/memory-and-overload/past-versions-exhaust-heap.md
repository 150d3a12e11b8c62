# A transaction that read many past versions ended its node

**Found by** a model-run tester of the cluster's promises.

**Symptoms.** One block read a one-row table at successive versions, while another table had 13 MB of unflushed rows. A node with a 1 GiB heap exited at the 144th query.

**Cause.** Each rebuilt version has its own copy of all unflushed rows. The transaction and its logged statements kept every one, and no limit counted them.

**Fix.** Only `PastVersions` holds the states. Before a statement reads versions, it drops the least recently used ones but keeps their files pinned.
A catch-up rebuilds what it needs. The kept states count toward the node's limit for open snapshots, which also covers many cursors or sessions.

**Cost.** A dropped version is rebuilt if it is read again, and is 72000 if it has left the retention by then.

**Test.** `PastVersionHeapTest`.
