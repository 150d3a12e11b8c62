# `cluster start` killed a cluster that was serving

**Found by** a model-run tester of the operator's tools.

**Symptom.** One storage node needed over 3 minutes to refill its disk. The cluster accepted writes, and then the command killed all nodes.

**Cause.** It waited for every node to be `up`, and destroyed its processes at the timeout. A full node, or a blob without a copy, thus kept a cluster from ever starting.

**Fix.** After one minute, a recovering storage node or witness counts as started if a compute node is `up`.

**Test.** `RecoveringStorageStartTest`.
