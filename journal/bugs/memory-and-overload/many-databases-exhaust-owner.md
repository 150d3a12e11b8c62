# Small writes to many databases exhausted their owner

**Found by** a model-run tester of resource exhaustion, from a model's design review.

**Symptoms.** An owner with a heap of 1 GiB had 40 databases of 32 tables, each with 0.9 MB of rows. It ran out of heap at the 33rd, and nothing was flushed.

**Cause.** Both the limit of unflushed rows and the rule that seals small tails counted each database alone. That rule also used the heap of the maintenance node, not the owner's.

**Fix.** `NodeTailLimit` refuses small writes by the sum over all owned databases. `OwnedTailSealer` runs on the owner, and seals its largest open chunks well below that sum.

**Cost.** Many small tables get small files earlier. Several databases that ingest at their limits on one owner now share twice the limit of one.

**Test.** `MaintenanceFaultTest.limitsAndFlushesTheRowsOfAllDatabasesOfAnOwner`.
