# The console advised starting a substitute

**Found by** a model-run tester of the operator's tools.

**Symptom.** After `cluster restart ingest-0` and a later crash of that node, the console said that `start-node ingest-0_substitute` starts the group. No such node exists.

**Cause.** The topology keeps the record of a restart's temporary substitute, and the console lists each stopped node of a group that cannot serve.

**Fix.** The console takes a stopped substitute as removed, which covers the records of earlier restarts too. There is no cost.

**Test.** `ConsoleTest.showsADrainingNodeAndThenItsStop`.
