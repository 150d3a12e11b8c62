# Whether a query fails depends on a hidden row (open)

**Found by** a model-run review of the documents.

**Symptom.** If a view's own condition fails on a row, a reader's `WHERE id = 1` decides whether that row is reached, and so tells its key. The message has no value. Separately, on a view with a join, a condition that
concatenates 40 copies of an 8 MiB parameter only where `number = 'secret'` ended in an out-of-memory error for a hidden row, after eight minutes.

**Cause.** Conditions that cannot fail pass the security barrier. `||` and `CASE` count as such, whatever the size of their result.

**Fix.** None. The second case was reproduced, and two changes were considered but not built. Keeping all conditions above a view with a fallible condition takes the indexes from every reader, since sessions share plans; PostgreSQL passes
them too. Counting `||` as fallible leaves `lower(CASE ...)`, which copies a large parameter for each row.

**Cost.** None.

**Test.** `QueryKnownIssuesTest.errorOfAViewDoesNotDependOnTheReadersCondition` is expected to fail. The second case is too slow for the suite.
