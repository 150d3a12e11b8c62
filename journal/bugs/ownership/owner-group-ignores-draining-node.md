# SET owner_group succeeds without a move while a node drains

**Found by** a model-run tester of ownership under faults.

**Symptom.** With one of two nodes draining, about half of the databases kept their old owner after the statement had succeeded.

**Cause.** Only the node that hashing chose was asked. A draining one responded without taking the lease, and its peers left the database to it.

**Fix.** The statement checks the lease and asks the group's nodes by rank. In the background, each rank waits 10 s longer before it takes a displaced database.

**Cost.** None.

**Test.** `DrainingGroupTest`.
