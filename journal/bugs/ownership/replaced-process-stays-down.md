# A replaced process stayed down after its successor had ended

**Found by** a model-run tester of the failover fixes.

**Symptom.** A second process started with a running node's `--id`, and stopped. The first refused all statements until it was restarted.

**Cause.** It never registered over another process's record, whatever the state of that process.

**Fix.** It registers again once the successor has shut down, or its heartbeat has been unchanged in consecutive reads for two failure timeouts. An eviction is not
enough, or two running processes could take the id in turn. It publishes its pins again before the next snapshot, since the successor has overwritten them.

**Cost.** A successor that is paused for 6 s becomes the replaced one. One write of the pins after each rejoin.

**Tests.** `FailureDetectionTest.aReplacedProcessServesAgain...`.
