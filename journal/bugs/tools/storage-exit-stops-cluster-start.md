# `cluster start` killed all nodes if one storage node exited

**Found by** a model-run tester of the operator's tools, as a lead.

**Symptom.** A cluster with one unusable storage directory could not be started, although a majority could serve.

**Cause.** The launcher destroyed all its processes at the first exit.

**Fix.** If only one storage node or witness exits, it waits for the others and leaves them running. The command still fails, with that node's log.

**Cost.** If the others cannot serve without that node, the error comes after the timeout of 3 minutes.

**Test.** `RecoveringStorageStartTest.theOtherNodesKeepRunningIfOneStorageNodeExits`.
