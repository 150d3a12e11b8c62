# Wrong clocks and copied stores

Both faults came from trusting something that the store cannot vouch for: a wall clock, and an address.

## Commit times

A commit's time was `max(previous + 1, the owner's clock)`. After one commit by an owner that was 2 hours ahead, every later commit was
2 hours ahead too, and `AS OF now() - interval '1 second'` returned 1 row of 1,001.

| Option | Outcome |
|---|---|
| Record the raw clock, and give each version the minimum time of it and its successors | Right for a clock that is ahead. One commit by a clock that is behind would backdate all recent versions, and a restore would silently include the mistake that it should undo |
| Take the time from storage | `ObjectStore` has no clock, and S3's `Date` header has whole seconds |
| The median of the owner and its peers | Chosen. Pings already run four times a second, so it adds no request. It cannot decide between two nodes, or when most clocks are wrong |
| Let the time go backwards, and record the step | Chosen for what the median cannot decide. A time that the step crosses has two versions. While the higher time is still in the future it is the wrong one; afterwards the query is refused |

A node that is alone, with a clock that is wrong all the time, records wrong times, and its `now()` is wrong by as much.

## Retention

The collector compared wall-clock samples in the root with its own wall clock, so a clock that was ahead deleted history early, and
irreversibly. The median would not help a cluster on one machine. The root now holds a clock that a collector advances only by what it
has measured on its monotonic clock, and only if no other collector changed the root meanwhile. The first design let each collector
propose its own start plus elapsed time; a lagging collector then stamps samples too early. Downtime does not count, which only keeps history longer.

## Copies

A copy of the storage directories lists the original's nodes as up. A node on the copy sent its commits to the original's owner, and
`DROP TABLE` on the copy dropped the original's table.

| Option | Outcome |
|---|---|
| A cluster id in the store | It is copied too |
| Derive the id from the configured storage addresses | Nodes of one cluster may list different seeds, or other names of the same hosts |
| A random token for each process, checked by both ends of each connection | Sound, but a handshake would have to read the topology, and each user of RPC needs it |
| Before registering, wait until a listed node renews its leases in this store, or else evict them all | Chosen: no protocol changes. It adds up to 0.5 s to a node's start, and 3 s to the first start on a copy |
