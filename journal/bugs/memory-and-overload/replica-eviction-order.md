# A loaded node evicted its most recently used database

**Found by** a run of the tests at a load average of about 200.

**Symptoms.** `FreshnessTest.evictsTheLeastRecentlyUsedDatabaseWhenUnflushedRowsExceedTheBudget` saw the recent database evicted instead of the old one.

**Cause.** `Replicas` read the clock again for each candidate's idle duration. If the thread was delayed between two candidates for longer than the time between their uses,
their order was reversed. With a temporary delay of 300 ms there, the test failed in 5 of 8 runs, and in none of 8 after the fix.

**Fix.** All candidates are measured from one time. It costs nothing.

**Test.** The same test, unchanged.
