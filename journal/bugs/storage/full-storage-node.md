# A full storage node never freed its blobs, and could block reads

**Found by** a model-run tester of storage.

**Symptoms.** The node that filled first kept the blobs of a dropped database, and reported `up` without the newer ones. With one node full and another stopped, one INSERT made every read of its database fail.

**Causes.** The first blob that could not be fetched ended each pass over the pending blobs, before the removals behind it. In the second case one replica accepted the log entry and the full one refused it. Readers must finish such a write, and were refused too.

**Fix.** A pass continues after a failed blob, and a node that lacks a blob is `recovering`. A shard can move off such a node. A full replica accepts completions of earlier writes, up to a 32nd of its reserve. The first fix had no such limit, and a second model-run tester showed that an exclusion then filled the disk and stopped the node. It refuses a new value at the prepare, before any replica accepts it, and the proposer reports a full store if that prevents a quorum.

**Cost.** A full replica prepares no log entry in advance, so small entries take two round trips. [A later fix](keys-missed-by-full-node.md) covers the keys beyond that limit.

**Tests.** `StorageRepairTest.removesDeletedBlobsFromFullNodeThatLacksOthers`, `RecoveryScenarioTest.readsAndRefusesWritesWithOneFullAndOneStoppedNode`.
