# The search for duplicate keys ignores cancellation

**Found by** a model-run tester of the core.

**Symptom.** `CREATE UNIQUE INDEX` on 330 MB of unflushed rows ran for minutes on a node with a small heap, despite `statement_timeout` and cancel requests.

**Cause.** `UniqueSearch` had no cancellation point. By the code, keys that exceed `KeyCache` are also hashed again for each batch of probes.

**Fix.** It tests for cancellation before each segment. The repeated hashing remains, so the statement is still slow in that state.

**Cost.** One read of a scoped value for each segment.

**Test.** `UniqueIndexTest.searchOfUnflushedRowsObeysCancellation`.
