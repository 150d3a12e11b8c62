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

**Takeovers.** A node still loaded a database of any size if it took it over. With a heap of 512 MiB and 560 MB of rows, it refused
the writes of all its databases, and then exited. A takeover now has a limit of 60%, above which the node offers the lease to the others. Each loads the database
before it takes the lease. If none does, the holder takes over without a limit. That costs the 4 s of the offers and up to two partial loads.

**Failed attempt.** At first there was no last resort, and the last node that could flush had the same limit. A model-run tester showed that a database whose masks
had grown past 60% on its owner then had no owner after a plain restart, although it fitted in the heap.

**Later fixed by [spilling](../../memory-pool.md).** The last resort exited if the database did not fit. The tester also saw a node of 512 MiB exit 33 s after it took four of eight databases within the limit,
probably at their first checkpoints. With 1 GiB it survived, but refused all writes, because an owner does so from a quarter to three eighths of its heap.

**Tests.** `FollowerHeapTest`, and `SmallHeapTakeoverTest` with the default limits.
