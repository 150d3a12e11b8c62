# A follower held as many unflushed rows as the owners allowed

**Found by** a model's review of the design. It was shown in a test, but not on separate processes.

**Symptoms.** A node kept ten times its limit of unflushed rows for a database in use, whose owner had a larger limit.

**Cause.** Tails were sealed by the limits of the owner and of the maintenance node. A follower could only forget idle databases.

**Fix.** Each node seals the largest open chunks of all databases that it owns or follows, once they take half of its own limit. They are then flushed.

**Cost.** A small follower can cause smaller flushes.

**Still open.** While flushes lag, a follower holds up to the owners' limits. Deletion masks are in no budget. Refusing the database on that node was considered and not built:
open snapshots keep the rows anyway, and a maintenance node that refused it would never flush them.

**Test.** `FollowerHeapTest`, whose tests for lagging flushes and for masks are expected to fail.
