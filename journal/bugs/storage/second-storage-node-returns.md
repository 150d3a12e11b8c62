# The return of a second storage node stopped the store for 7 s

**Found by** the fault run on separate machines in [fault-testing.md](../../fault-testing.md).

**Cause.** Node 0 had paired with node 2 and was still reading the keys that it had missed. Node 1's fence stopped node 0's votes. Node 0's read then had no quorum, and its task could not begin a rejoin until the read timed out after 5 s.

**Fix.** A returning node does not fence a pair that is still synchronising. The reads of an exclusion end as soon as the local replica stops voting.

**Failed attempt.** At first an empty node waited too. The simulation then deadlocked, because the paired replica cannot rejoin beside a disk that predates a purge.

**Result and cost.** With separate processes on one loaded machine and continuous inserts of 20 kB, the second return paused writes for at most 0.2 s in 8 runs. That node was `up` after 2 to 50 s, because it waits while the pair reads each missed key.

**Test.** `RecoveryScenarioTest.keepsServingWhenSecondNodeReturnsBeforeThePairHasSynchronised`.
