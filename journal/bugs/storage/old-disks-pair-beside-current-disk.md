# Two old disks paired beside the only current one

**Found by** a model-run tester of the fixes for [a copy's disk](disk-from-copied-cluster.md).

**Symptom.** Two nodes started on disks that predated the third node's last start, and the witness had attested nothing since. They paired, reported `up` and lacked an acknowledged row. The third node advised the operator to empty its directory.

**Cause.** Its disk was undecided: the stamps cannot tell it from a copy's. Its peers therefore counted it as silent, which allows a pairing.

**Fix.** An undecided disk that answers is not silent, so its peers wait for the operator. The causes of a refusal say that the directory may hold the only current data before they advise replacing it.

**Cost.** After a restart of all nodes, one undecided disk from a copy stops the shard, with witnesses too, until its node is stopped or its directory replaced.

**Limit.** If the third node does not answer when the other two start, they still pair: no running process knows of the later writes. That takes two bad disks. The third node then stays out and keeps its data.

**Test.** `CopiedDiskScenarioTest.rebuildsTwoOldDisksFromTheCurrentOne`.
