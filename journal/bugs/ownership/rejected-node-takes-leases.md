# A node behind a rejecting firewall kept taking leases

**Found by** a model-run tester of histories.

**Symptom.** 28 takeovers in 30 s, and 57P03 on healthy nodes. The tester also saw two halves of a cluster evict each other, and suspected that one unreadable database blocks all lease transfers.

**Cause.** A refused connection alone proved a crash. A node also took its databases back from an owner that it could not reach, in batches that failed as a whole.

**Fix.** A refusal evicts at once only if this incarnation of the watcher has reached that node; otherwise the heartbeat must stop too. A node reclaims only from a holder that answers
a ping, and skips unreadable databases.

**Failed attempt.** A node that had just rejoined evicted nobody as unreachable, so that two halves would not alternate. A model-run tester showed that the half without
clients could then keep the lease for the whole partition. That rule is removed, and the halves still alternate.

**Cost.** A crash just after a watcher has joined is detected 1.5 s later.

**Tests.** `FailureDetectionTest`. `aNodeThatHasJustRejoinedEvictsAnUnreachableOwner` covers the failed attempt.
