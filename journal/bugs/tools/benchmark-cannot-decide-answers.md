# The benchmark could not decide some answers

**Found by** model-run developers, in [runs with a backlog](../../unconfirmed-benchmark-answers.md).

**Symptom.** `bench mixed` rejected up to 53 of 600,000 answers with "the search is incomplete". A wrong answer would have got the same message, and only one message of each shape was kept.

**Cause.** The client knew the serial order only from its own times. The search is exponential in the commits that overlap, and stopped at 30.

**Fix.** For an answer that fails twice, `CommitOrder` reads which commits the server's past versions have, and bisects the versions until at most 30 commits lie between two of them, or none does. Every rejected answer is logged whole.

**Rejected.** A version or counters in each answer: they would change the measured statements, and so the paths under suspicion. The first version failed on a real cluster, because the oldest version precedes the table.

**Result.** Three runs with backlogs of up to a minute, on [separate machines](../../where-the-time-goes.md#beyond-the-reference-load). Each answer that the search alone could not decide was exactly that of a version, or of a possible set between two.

| Load | Checked | Decided by past versions | Wrong |
|---|---|---|---|
| Baseline, 16x | 1,751,652 | 1 | 0 |
| Realistic, 6x | 614,485 | 35 | 0 |
| Realistic, 10x | 398,261 | 5 | 0 |

In the last two, the client of 8 cores did not check some further answers within 60 s, and counted them as failed. Two runs at 200 GB without faults had 975,000 right answers. The runs with killed nodes on several machines were not repeated.

**Cost.** None while no answer is rejected. Otherwise the database keeps an hour of history, and the 35 checks took a minute after the load.

**Test.** `CommitOrderTest`.
