# A load of many files was always refused

**Found by** two model-run testers, of clients and of the core.

**Symptoms.** `wharf load` of 30 files of 5 MB got 53000 on an idle cluster.

**Cause.** Each statement kept up to 4 MiB of the node's budget for small writes until its transaction ended, although its rows were in files.

**Fix.** A bulk statement releases its charge when it ends. Smaller ones do stay on the heap, in the log for catch-up. A transaction that holds half
of the budget gives up that log, and keeps only the charge for its inline rows and savepoints.

Giving up the log at half of the budget made medium transactions fail with 40001, so it now also takes less than 12 MiB of free budget.
A tester of the fix found that a savepoint around each batch kept the whole charge. It is now also reduced before a savepoint.

**Cost.** That transaction gets 40001 after a conflict.

**Test.** `LargeTransactionTest.loadsManyFilesInOneTransaction`.
