# Benchmark answers that the checker could not confirm

Four earlier runs counted 350 answers as wrong or undecided: 179 in a [fault run](fault-testing.md#failed-checks), 150 and 14 at [200 GB](distributed-writes.md), and 7 on a
[saturated client](benchmark-checker.md#higher-loads). They were attributed to the checker, which is incomplete while over 30 commits have no known order.

Those answers were not stored, so they cannot be checked now. Later runs on one machine confirmed every answer: `bench faults`, and records of model-run testers with their own checkers,
the largest with 145,000 requests and 91 faults. The runs on several machines and at 200 GB were not repeated, so a defect of the server there is neither shown nor excluded.

## Learning the order from other answers

At six times the realistic load, with ingest seconds behind, the search was incomplete for up to 53 of 600,000 answers. The likely cause is that an overloaded node acknowledges far out of order.

| Option | Verdict |
|---|---|
| A wider search | Exponential in the number of concurrent commits |
| A session that polls which commits are visible | It adds load, and is slowest when it is needed |
| **Ordering commits by the first answer that includes them** | Chosen. An answer for a rare customer depends on few commits, so its search is complete |

That order only guides the search. A set must still have the exact fingerprint, and be possible by the times of sending and acknowledgement.

The checker now [reads the order from past versions](bugs/tools/benchmark-cannot-decide-answers.md) when that fails too.
