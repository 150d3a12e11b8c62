# Five queues refused nothing in their first 15 s

**Found by** a model's comparison of the manual with the product's promises.

**Symptoms.** On a new node with a 1 GiB heap, 500 clients that each copied 20,000 rows waited for up to 29 s. The machine was heavily loaded.

**Cause.** `OverloadDetector` ignored all delays during a queue's warm-up, so that cold code would not cause refusals.

**Fix.** During the warm-up, a delay of over 1 s that lasts for 5 s starts an overload, with a target of 1 s.

**Rejected.** The normal limits from the start would refuse ordinary load while the code is being compiled. A timeout for the few heavy queries
that wait behind long scans would refuse a small connection pool, which the manual excludes; `statement_timeout` bounds that wait.

**Cost.** A cold node that is that far behind now sends 53000.

**Test.** `OverloadDetectorTest.refusesLongDelaysDuringAColdStart`. `TimeBoundKnownIssuesTest.refusesAHeavyQueryThatWaitsBehindALongScan` shows the remaining wait, and is expected to fail.
