# The timeout of a batch cancelled an earlier statement

**Found by** a model's reading of the code, and shown with a test.

**Symptoms.** A `READ COMMITTED` block caught up just before a driver's batch, which exceeded `statement_timeout` as a whole and then succeeded one execution at a time. The next catch-up got 57014 at once.

**Cause.** The statement that had caught up last stayed registered for cancellation, and a cancellation is permanent.

**Fix.** The registration ends when the active statement continues its own work.

**Limits.** A timeout during the catch-up itself is still 57014.

**Test.** `BatchTimeoutTest`.
