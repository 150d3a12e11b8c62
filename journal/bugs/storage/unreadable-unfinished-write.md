# An unreadable write that was never acknowledged blocked its key

**Found by** a model-run tester of the [mirror](damaged-log-and-replaced-disk.md), before any release had it.

**Symptom.** While one node was excluded, the other two were killed during a commit that only one had accepted, and that record was damaged. The database stayed unavailable. Replacing the excluded node's disk made that permanent, even with `--accept-data-loss`.

**Cause.** Salvage keeps the ballot of an unreadable value, and no quorum forms whose highest value is lost. Nothing used the fact that a complete peer holds every chosen ballot.

**Fix.** A rejoin from a complete peer discards the lost values that this peer has not accepted. If that peer rejoins first, it stays complete, because the lost value shows which disk is the bad one. Without such a proof the key still fails, and `--accept-data-loss` now returns it to its last readable value.

**Cost.** One more comparison of digests in the rejoin of a node with lost values.

**Tests.** `RecoveryScenarioTest.discardsUnreadableWriteThatTheCompletePeerNeverAccepted` and `discardsUnreadableWriteThatAnEmptyPeerMayHaveAcceptedOnlyOnTheOperatorsWord`.
