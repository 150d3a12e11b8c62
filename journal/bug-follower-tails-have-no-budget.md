# A follower held as many unflushed rows as the owners allowed

**Found by** a model's review of the design. With failing flushes, a follower with a heap of 1 GiB exited at 760 MB of unflushed rows.

**Symptoms.** A node kept ten times its limit of unflushed rows for a database in use, whose owner had a larger limit.

**Cause.** Tails were sealed by the limits of the owner and of the maintenance node. A follower could only forget idle databases.

**Fix.** Each node seals the largest open chunks of all databases that it owns or follows, once they take half of its own limit. They are then flushed.

That does not help while flushes lag, or against deletion masks. So a node also stops advancing its largest followed databases once their rows and masks take 40% of its
heap, and answers their statements with 53000. The limit also ends the load of a checkpoint. The node resumes at a checkpoint that fits.

**Failed attempts.** Exempting every database that a node maintains: when larger nodes could not flush, the work reached the small one, which exited. It now passes
the work on. A limit of half of the heap left no room for the next attempt to load.

**Cost.** A small follower can cause smaller flushes. That follower now refuses the database from 430 MB, and resumed 10 s after flushes did.

**Takeovers.** A node still loaded a database of any size if it took it over, or if no other node could flush it. With a heap of 512 MiB and 560 MB of rows, it refused
the writes of all its databases, and then exited. Both cases now have a limit of 60%. The holder of a declined lease offers it to the other nodes. Each loads the database
before it takes the lease, so a lease does not circulate among nodes that are all too small. The same node now served its other database, and a larger one accepted writes 2 s after its start.

The limit counts decoded bytes. Rows that compress well and that nothing reads take less, so a node can decline a database that it could have held.
The node stays `up`, because a load balancer would otherwise take it from its other databases.

**Tests.** `FollowerHeapTest`, and `SmallHeapTakeoverTest` with the default limits. The earlier test of a takeover at over three times the follower's limit asserted the bug, and now has four thirds of it.
