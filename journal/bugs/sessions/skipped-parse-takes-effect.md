# A skipped Parse takes effect

**Found by** a model-run tester of clients.

**Symptom.** After a failing write in one pipeline, a Parse was reported as skipped, but its retry got 42P05. An unnamed one replaced the previous statement, so a later Bind ran other SQL.

**Cause.** `QueryHandler` registered the statement while `PortalBatch` deferred the write.

**Fix.** A discarded response removes its statement, and restores the previous unnamed one. Running the batch before each Parse was rejected, because it would end the batching of unnamed statements.

**Cost.** One copy of the deferred responses for each batch.

**Test.** `ProtocolServerTest.errorOfDeferredExecuteDiscardsOnlyLaterParse`.
