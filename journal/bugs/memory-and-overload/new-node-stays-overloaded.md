# A node that was short of CPU refused nearly all queries

**Found by** a model's benchmark runs with a dashboards node on one shared core.

**Symptoms.** A new node with 4 configured processors on 1 core got 1,000 queries a second from 1,000 connections that retry. For tens of seconds it answered under 10 a second, and refused the rest with 53000.

**A wrong guess.** We suspected that refused queries do not count toward a summary. Counters in a scratch build showed that this rule prevented only a few small summaries.

**Causes and fixes.** Each row adds its fix to those above it, and is one run on a busy host. The figures are answers a second in successive 10 s windows.

| Cause | Fix | Answers |
|---|---|---|
| | None | 287, 9, 7, 198, 229, 479, 711, 462 |
| Up to 678 sessions waited for the monitor of `OverloadDetector`, which had 30% of the profile's samples | It is lock-free | 328, 21, 0, 2, 15, 127, 201, 347 |
| A backlog of long scans caused the refusal of every slow statement, although shorter ones pass them | Long requests count only against statements that are expected to be long. A run is recorded when it becomes long | 169, 38, 2, 33, 19, 26, 47, 67 |
| Run time was elapsed time, so a key lookup of under 1 ms counted as 20 to 50 ms, and as slow | It is CPU time | 131, 61, 41, 69, 116, 148, 103, 22 |
| About 100 identical scans took turns, and none counted toward the summary until it ended | A top-N search counts before its large batch, and an aggregate from an estimate of 32,768 rows instead of 524,288 | 129, 103, 143, 252, 279, 183, 265, 55 |
| Refusing each connection twice a second left little of the core for queries | The hint doubles with each delayed refusal, up to 2 s | 284, 576, 424, 439, 356, 742, 744, 705 |

The first fixes made it worse by themselves, probably because the blocked sessions had sent no retries. In the last run the node admitted 1,200 queries a second after 100 s, which is more than the load.

**Cost.** One system call each time that a session gets a carrier; not measured. When over two thirds of the requests are refused, a repeated refusal can take 2 s instead of 0.5 s.

**Tests.** `OverloadDetectorTest.admitsWhileAnotherThreadHoldsItsMonitor`, `SessionSchedulerTest.refusesOnlyLongStatementsDuringTheirBacklog` and `timeWithoutACoreDoesNotMakeAStatementSlow`,
`SummaryCacheTest.unfinishedScansCountTowardTheBuild`, `RequestAdmissionTest`.
