# A flood of `COPY` halved the throughput and got 57P03

**Found by** the overload benchmark.

**Symptom.** 3,000 clients that each copied 500 rows reached 47 to 60% of the throughput of 160 in two of three runs. In one, 347 got 57P03 instead of 53000.

**Cause.** A commit timed out after 1 s in the owner's queue. Its writer then sent an abort, which waited in the same queue, and searched the log. The unanswered abort made the node refuse all writes for 1 s.

**Fix.** `PendingCommits` restarts the timeout of a commit behind 16 others whenever the owner decides an earlier one. An unanswered abort causes no refusal while commits are decided. A silent owner is noticed as soon as before.
A first version counted a commit only after sending it, so in a burst too many kept the plain timeout. Refusing at the owner what would time out was rejected, because that estimate is wrong after a stall.

**Cost.** A queued commit can wait for 8 timeouts while the owner makes progress. The flood was repeated only on a build with other changes, where it got no 57P03.

**Test.** `SaturatedOwnerTest.aLongQueueThatAdvancesCausesNoRefusal`.
