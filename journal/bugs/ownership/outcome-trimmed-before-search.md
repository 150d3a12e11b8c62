# With a short retention, a 40003 stayed unknown

**Found by** a model-run tester of recorded histories.

**Symptom.** With `compute.retention_seconds = 3`, the writes of a node that was cut off from a busy owner stayed `unknown` after the link had returned.

**Cause.** Without the owner's answer, the writer first searched the log after 15 s, when the entries were trimmed.

**Fix.** It searches the new entries in each attempt, and remembers how far the transaction is absent. A commit that it finds is acknowledged at once.

**Cost.** While a commit is undecided, its node reads each new entry once more.

**Test.** `OutcomeLookupTest.acknowledgesACommitFromTheLogWhileItsOwnerIsUnreachable`.
