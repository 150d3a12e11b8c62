# Writes resume more than 15 s after a power loss of all machines

**Found by** the project's own [fault tests](../../fault-testing.md#runs-on-separate-machines), which measured write gaps of up to 29.8 s. It is open.

**Breakdown.** A model-run developer killed all eight processes of a local cluster at b697452f, and ran `cluster start`. They shared 4 cores of a heavily loaded machine, and the database had one row. The times are from the logs of one run; another took the same total.

| Step | Time, s | Kind |
|---|---|---|
| The command starts the processes | 1.4 | CPU |
| The JVMs start, and the storage nodes open their records | 8.5 | CPU |
| The storage nodes rejoin, and the compute nodes read the cluster id | 2.7 | Mostly waits for the slowest node |
| The compute node opens its services, and `RegistrationCheck` waits | 2.9 | A wait of 1.5 to 3 s |
| It registers, takes the lease and opens its SQL port | 1.5 | CPU. With data, `CacheWarmer` adds a wait of up to 3 s |
| The first connection and write | 1.8 | CPU |
| Total | 18.8 | |

The 20 s of code warm-up are skipped, as intended. On separate machines, the 29.8 s include 8.4 s without power.

**Cause.** Most of the time is the start of cold JVMs that share cores. The fixed waits add up to at most 6 s.

**Rejected.** No wait is needless:

| Change | Obstacle |
|---|---|
| Register as soon as all listed nodes refuse connections | That was the behavior once. A node behind a firewall then [evicted all healthy nodes](starting-node-evicts-healthy-nodes.md) |
| Wait 1.5 s instead of 3 s in a group that no database prefers | The first node to register takes all leases, so they would move twice. Its wait ends anyway at the first heartbeat of a node that has registered |
| Open the SQL port before the caches are warm | The reconnecting dashboards would all start with cold caches. The wait is already limited to 3 s |

Removing both would have saved under 3 s of the run above, which would still have exceeded 15 s.

**Test.** `NodeStartTest.registersBeforeTheFailureTimeoutAfterAllNodesHaveCrashed` is expected to fail. It shows the wait of `RegistrationCheck` in virtual time. No test bounds the start of the JVMs, which depends on the machine.
