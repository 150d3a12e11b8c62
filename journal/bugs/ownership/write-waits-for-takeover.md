# A bulk write waited for a takeover, and a statement had three timeouts

**Found by** a model-run review of the manual and the journal, and then shown in-process.

**Symptom.** A bulk write whose owner was paused during the announcement waited, and then went to the successor. Parsing, binding and execution each got the whole `statement_timeout`.

**Cause.** Only the sending of a request checked that the owner responds. Each phase started its own timer.

**Fix.** The wait pings the owner every 0.5 s. The time of parsing and binding counts toward the next statement that runs. A commit that was already sent still waits for its outcome.

**Cost.** Such a bulk write gets 57P03 and must run again.

**Tests.** `FailureDetectionTest.refusesABulkWriteWhoseOwnerFallsSilentDuringItsAnnouncement`, `StatementTimeoutBudgetTest`.
