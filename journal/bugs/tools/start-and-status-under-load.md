# `cluster start` and `cluster status` failed on a busy machine

**Found by** model-run tests at a load average of about 200.

**Symptom.** The first compute node exited when storage gave no answer for 3 s. `cluster status` listed no databases.

**Cause.** Only the registration waited for storage, not the creation of the first database and role. The status had 4 s for the catalog, including its own class loading and connections.
Both causes come from reading, since the failures did not repeat on demand.

**Fix.** Initialization and `cluster start` wait for storage. The status waits for up to eight timeouts while the compute nodes may have storage.

**Cost.** With all nodes paused, `cluster status` takes about 40 s.

**Tests.** `NodeStartTest.initializesAClusterThroughAStorageOutage`, `InterruptedCommandTest.statusWaitsForAClusterThatAnswersLate`.
