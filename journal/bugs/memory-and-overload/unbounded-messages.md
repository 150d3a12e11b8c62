# Messages and unnamed statements were in no heap budget

**Found by** a model's review of the journal.

**Symptoms.** Each connection could hold a message of 128 MiB and the plan that was parsed from it, so a few connections could exhaust a node's heap.

**Cause.** Only named statements and portals were counted.

**Fix.** Messages over 10,000 bytes reserve four times their length, and 100 bytes for each token of SQL, from 40% of the heap. An unnamed statement
or portal keeps the reservation. A refused message is skipped without being buffered. The factors are estimates.

A tester then ended a node with 200,000 statements in one string, and with an array of 5 million keys. Each statement now counts as 30 tokens, and each
array element as one.

Another tester exhausted the budget with 33 idle connections. At Sync, a long unnamed statement now keeps only its text, and a later Bind prepares it again.

**Cost.** A node with 1 GiB refuses a message of over about 100 MB with 54000.

**Test.** `ProtocolServerTest.boundsHeapOfMessagesAndUnnamedStatements`.
