# statement_timeout did not bound waits or COMMIT

**Found by** a model's reading of the code, and then by tests with stalled storage.

**Symptoms.** With a timeout of 300 ms, statements waited 5 s for a snapshot and got 57P03, `CREATE ROLE` waited 10 s, and the catch-up of a `COMMIT` ran for 16 s.

**Cause.** Only the executors saw a statement's cancellation. Utility statements had none, `VACUUM FULL` had one timeout for each table, and
the wait for a core did not count.

**Fix.** Every phase of a statement runs in `Cancellation.runWithCancellableWaits`. The waits for a snapshot, the topology, the access policy, a column's
load, the write buffer and the prefetch before a commit end with it. Sent commits, and the batch that a combiner's leader runs for other sessions, are exempt.

**Cost.** A `COMMIT` whose catch-up outlasts the timeout now gets 57014. With a timeout set, each statement schedules up to three more timers.

**Test.** `StatementTimeoutTest`.
