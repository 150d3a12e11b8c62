# One group's writes made the owner refuse every group

**Found by** a model's review of the manual, and confirmed by tests.

**Symptoms.** While flushes or checkpoints lagged behind one group's writes, another group's single row got 53000.

**Causes.**

1. The limit on all databases of an owner refused databases, not groups.
2. A commit with any upload was exempt from both tail limits, also with megabytes of inline rows, so the tail had no bound.
3. Refusals were decided once for each log entry, whose quota counts compressed bytes. One entry took the tail to 15 times its limit.
4. An overdue checkpoint refused all groups at once.

**Fix.** `GroupShares` attributes each backlog to groups, and each limit refuses its major causes before it refuses all. The commit loop checks both tail limits as the
tail grows within a batch, for every commit with inline rows.

**Cost.** A bulk transaction with inline rows can get 53000 at its commit if its own group has filled the tail. A successor may replay 25,000 entries instead of 20,000.

**Test.** `GroupFloodTest`.
