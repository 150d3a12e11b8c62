# DDL was bound at Parse, and a batch had one statement time

**Found by** a model-run tester of clients.

**Symptoms.** With `prepareThreshold=-1`, pgjdbc got 42P07 for `DROP TABLE IF EXISTS j; CREATE TABLE j`. `statement_timestamp()` was equal for all
executions of a batch.

**Cause.** Parse reported the errors of DDL before the earlier statement had run. The executions of a batch share one context.

**Fix.** DDL that fails to bind at Parse is bound again at Execute. A statement that calls `statement_timestamp()` is not batched.

**Cost.** Such batches run one execution at a time.

**Test.** `RequestStateTest`.
