# A disk of another cluster replaced the catalog

**Found by** a model-run tester of storage.

**Symptom.** Without witnesses, node 0 started on node 0's disk of an earlier cluster. Its higher ballots won, and all databases disappeared.

**Cause.** The cluster id was drawn at the first change of the shard map, which never came without a witness or an added node. The id 0 matched any cluster.

**Fix.** The nodes draw the id at their first start, before any is `up`. A second map version records that all have stored it. A disk without an id then counts as provably old. A new process does not take its first map from a single node that has been in no quorum, or it would join the foreign disk's cluster.

**Failed attempts.** Formatting cannot draw the id, because nodes are formatted apart. In the first version, a node without an id still accepted maps that peers sent. One of 1,500 simulation seeds lost a write after a foreign disk, probably through a delayed map that did not yet require the id. Such a node now adopts only a map that it has requested. A later seed showed that foreign records of a shard that the node did not hold survived until it rebuilt that shard. Every new replica now keeps only the records that its peers confirm. A second model-run tester showed that a witness which outlived a reformatting stayed `up`, because the refusal counted only before a node's first quorum. That tester also suspected, rightly, that a cluster without an id adopts the map of a foreign disk of the previous release. A single node's map is now trusted only while its id is marked as pending.

**Limits.** A disk without an id is not recognised if it is inserted before the first start of this release. Copies of one cluster's directories share its id, and are [recognized by their stamps](disk-from-copied-cluster.md).

**Cost.** Two writes of the map at the first start.

**Tests.** `ForeignDiskTest`. The simulation inserts foreign disks without an id.
