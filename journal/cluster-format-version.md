# A cluster format version

Each upgrade stopped the cluster and could not be undone, because a node wrote its newest formats at once.

| Where to store the version | Assessment |
|---|---|
| Its own catalog object | 9d61dbd5 never reads it, so a node of that release could register after the raise |
| The topology (chosen) | The raise and a registration are conditional writes of one object. 9d61dbd5 refuses the raised topology by its envelope's version |

9d61dbd5 refuses unknown fields in the topology, so the field is absent at version 1, and nodes report their release in the heartbeat, where it ignores them.
Storage nodes do not read the catalog. They learn the version from the shard map, which already checks the cluster's id, and keep it in a file for their next start.

Plans are encoded by reflection, and a manual protocol version is easy to forget. It now includes a hash of the plan records' declarations.

## Only the previous release

Rolling upgrades are supported from the previous release only, so compute nodes lost the gates of versions 1 to 6. A compute node raises a lower version to 6 when it
registers, after checking that no node of an older release renews its leases. Four gates of the storage nodes remain. Those nodes do not read the
catalog, nothing yet refuses an older storage node beside a new one, and the simulations' seeds depend on the gates.
