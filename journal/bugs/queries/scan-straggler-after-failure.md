# A distributed scan waited forever for a slow worker after another had failed

**Found by** a model-run tester, by reading. The test confirmed it: with three nodes, one refusing its part and one never
finishing, the query had no answer.

**Cause.** The timeout for stragglers started when half of all parts had succeeded, which failed parts made impossible.

**Fix.** It starts when as many parts have succeeded as are still running.

**Cost.** None.

**Test.** `DistributedExecutorTest.repeatsPartOfStragglerAfterAnotherWorkerHasFailed`.
