# Benchmark answers that the checker could not confirm

Four earlier runs counted 350 answers as wrong or undecided: 179 in a [fault run](fault-testing.md#failed-checks), 150 and 14 at [200 GB](distributed-writes.md), and 7 on a
[saturated client](benchmark-checker.md#higher-loads). They were attributed to the checker, which is incomplete while over 30 commits have no known order.

Those answers were not stored, so they cannot be checked now. Later runs on one machine confirmed every answer: `bench faults`, and records of model-run testers with their own checkers,
the largest with 145,000 requests and 91 faults. The runs on several machines and at 200 GB were not repeated, so a defect of the server there is neither shown nor excluded.
