# A takeover waited for one round trip for each table

**Found by** a model-run tester of resource exhaustion, from reading the code.

**Symptoms.** A test showed that a checkpoint's tables were read one at a time. By calculation, 1,000 tables on a store with 30 ms of latency delay a takeover by 30 s.

**Cause.** Only the chunks within one table were downloaded in parallel.

**Fix.** 32 tables are read at a time. Checkpoints are still written table by table, in the background.

**Cost.** Up to 32 encoded chunks are in the heap at once.

**Test.** `CheckpointLatencyTest`.
