# The return of a second storage node stopped the store for 7 s

**Found by** the fault run on separate machines in [fault-testing.md](fault-testing.md).

**Cause.** Node 0 had paired with node 2 and was still reading the keys that it had missed. Node 1's fence stopped node 0's votes. Node 0's read then had no quorum, and its task could not begin a rejoin until the read timed out after 5 s.

**Fix.** A returning node does not fence a pair that is still synchronising. The reads of an exclusion end as soon as the local replica stops voting.

**Failed attempt.** At first an empty node waited too. The simulation then deadlocked, because the paired replica cannot rejoin beside a disk that predates a purge.

**Test.** `RecoveryScenarioTest.keepsServingWhenSecondNodeReturnsBeforeThePairHasSynchronised`.
