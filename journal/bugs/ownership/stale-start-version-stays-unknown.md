# A committed transaction's outcome stays unknown

**Found by** a model-run tester of ownership under faults.

**Symptom.** A relay had lost its owner, and its subscriber ran one transaction for longer than the retention. The commit got 40003, and every lookup said `unknown`.

**Cause.** The transaction id took its start version from a head that no push had advanced. The search for the outcome began in the trimmed part of the log.

**Fix.** `Committer` bounds the head's staleness before it chooses the start version, whatever has stopped the pushes.

**Cost.** A commit on a node that has not confirmed its head for 3 s waits for storage, and gets 57P03 without it.

**Test.** `RelayTest.decidesTheCommitOfASubscriberWhoseHeadIsBelowTheFloor`.
