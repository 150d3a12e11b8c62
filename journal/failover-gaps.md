# Write gaps after partitions, power losses and restarts

## What the eased simulation hid

`FailoverSimulation` discarded the owner's failed storage requests, and used only inserts in `STORAGE_PARTITION`. Without those two exceptions, it failed at once:
a gap of 3.5 s in `FULL_PARTITION` and 2.9 s in `STORAGE_PARTITION`. The checker was right and the product slow. It checked no data then; it now compares the final
counter with the acknowledged writes, and finds no loss.

| Cause | Change |
|---|---|
| One late write of a cut-off owner looked like activity, and disabled the standby | Writes do not count if the owner reports that it is blocked, or a majority of up to nine fixed voters cannot reach it |
| An owner that waited for a delete file had no put in flight, and reported blocked writes 0.5 s later | A request with files counts like a put |
| The writer waited for an owner that could not learn of the takeover: 1.67 s with only the first two changes | It abandons an announcement when the lease moves, and a commit if the former owner also answers a ping. The log then decides the commit |

Over 30 seeds, the longest gaps are now 1,288 and 1,396 ms. The vote also covers an owner that reaches only storage: 1,287 ms in the new `COMPUTE_PARTITION`, which took an eviction before.

Rejected by reasoning: ignoring one step of progress, because an idle live owner also makes only one in 0.8 s; and a single witness, because two parts of a partition could take leases from each other.

## Power loss

`bench faults --kinds KILL_ALL` with 40 databases at 25,000 rows/s. Ten nodes and the client had 14 cores of a machine with a load average near 100. Each column is one run, so the gains are
not separated, and are within the variation between runs. Times are seconds from the start of the processes.

| | Before | After |
|---|---|---|
| Storage nodes poll each other | | 9 to 10 |
| Storage serves | | 11.8 |
| The old records are evicted | | 12.8 |
| The databases have an owner | | 14.6 to 18.8 |
| First write; first write in the last database | 22.4; 33.1 | 19.3; 28.4 |
| Takeovers of the main database | 2 | 1 |

- Any node could register first and take all leases, and the preferred node took them back before it accepted clients: 6 s in one run. Now the preferred group registers first, and a crashed node reclaims in the background.
- DuckDB, the catalog's codecs and the functions loaded after storage answered. They now load during that wait. From storage's first vote to the eviction took 2.3 and 2.8 s in two earlier runs, and now 1.4 s.
- Twelve query workers and the heap preallocation competed with the start. They wait 10 s.
- The engine starts while the takeovers run, and a node builds only its own subcommand.

The target of 10 s is missed. What remains is mostly CPU time of cold JVMs: four of them share the storage group's cores, and in a profile of a start with warm-up the compiler threads had 40 to 49% of the samples.
A class data archive for storage nodes is the untried next step. The 3 s of cache warming stay, because writes need the key indexes.

**Not adopted: fencing restarted replicas in the order of their indexes**, against [colliding pairings](bugs/storage/pairings-collide.md). It passed 200 seeds, and was in the run above. The rejoins still collided,
because a retry fences the winner while that one copies. That does not justify a change of the recovery protocol.

## First reads after a planned restart

Nothing built a new node's plans and summaries. A node now samples one in 16 query runs, keeps one execution for each plan, and a starting node of its group replays those.

| Option | Decision |
|---|---|
| Transfer the summaries | Not built. Their layout would become a format between releases, and plans would stay cold |
| Store the queries with the cache usage | Not built. Their literals and parameters are user data, which erasure would have to cover |
| Fetch them from a running node, and run them in a session of their user | Chosen. Privileges and row security apply as usual. A start after a crash gets none |

In one `ROLLING_RESTART` of two compute nodes at 25,000 rows/s on the busy machine, each new process replayed all 13 to 16 samples in 2.3 to 4.4 s, and no request failed. Reads still took up to 1.5 s
after two of the four switches, and up to 0.36 s before any. There was no run without the replay on that machine, so its gain is not shown.

## Data on S3

The [first measurement](bugs/memory-and-overload/dashboards-wait-with-data-bucket.md) misses the target of 1.2 times the built-in store's ingest p99: 2.1 times before the MERGE, and 3.5 from its start. The cause was not profiled.
MinIO shared the nodes' cores and disk, which may explain why the median rose too. A column load waits for the slowest of many range requests, so hedged reads are the first thing to try.
