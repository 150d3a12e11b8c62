# CPU time of statements, and sessions of all nodes

`cpu_ms` was the node's CPU time, divided by duration among the statements that ended in the same 30 s. A role that ran `pg_sleep(1)` in a loop was charged four times as much as one
whose query computed for 75 s, because the long query had not ended in most intervals. A group's usage omitted its query workers.

| Where the time is spent | How it is measured now |
|---|---|
| The session's virtual thread, and those that it starts | A virtual thread has no CPU clock, so the scheduler reads the carrier's around each run. A run under 1 ms counts by elapsed time, which saves a system call |
| Pools of platform threads | `CpuAccount` travels with the scope of `ReadStatistics`, and each task reads its thread's clock |
| A query worker | DuckDB's threads serve all queries. The process's time is read from `/proc` at the start and end of each request, and divided equally among the requests in between. A query that only sleeps gets no share |

In the same experiment, the node and its workers now report 229 s, of which the computing role has 219 s and the sleeping one 1 s. A loop of `SELECT 1` is charged 45% of its node's time;
the rest is outside the session's thread, and was not profiled.

The equal division overcharges a query that waits for storage beside one that computes. The clock of `/proc` has ticks of 10 ms, so short queries are right only in sum.
Tasks of distributed queries on other nodes, garbage collection and background builds are charged to no statement. They are in the group's usage.

`pg_stat_activity` asks every node that is up, on connections of its own, because a list of 25,000 sessions would delay the pings on the control connection.
Other roles' sessions of another group would reveal that group's load, so they follow the rule of `wharf_group_usage`.
