# A task that ended its node moved to the next one

**Found by** a model-run stress tester.

**Symptom.** A flush or compaction exhausted the heap of the maintenance node. Each surviving group then got the same task and exited, until
the cluster had no compute node. A restart repeated it.

**Cause.** Nothing recorded that a task had been started.

**Fix.** `TaskAttempts` stores each attempt before it starts, and suspends the task after two exits. A flush or compaction is named by
its first input row, so that the success of another one of the same table does not clear its record. A heap exit runs no code, so it looks like a
kill. The task is therefore retried: soon on a node that was restarted, and late on one that has survived. Tasks that were running at one
exit take turns, so that the second exit counts only against its cause.

**Cost.** Three small requests to storage for each task. A fatal task still ends two nodes. Two kills during one healthy task delay it by 10 s, or
by 10 minutes if neither node returns.

**Test.** `TaskAttemptsTest`, `SuspendedTaskTest`.
