# Large array parameters took gigabytes in a query worker

**Found by** a model-run tester of SQL. `unnest($1, $2)` of 80,000 elements took 2.5 GB, outside any limit. With 400,000 it did not finish. The developer found the same
for `= ANY ($1)`.

**Cause.** Each element was printed as a cast, which DuckDB parses and binds.

**Fix.** An array of over 1,000 elements is the result of a Java call. Two arrays of 400,000 integers then took 330 MB. An IN list of over 10,000 constants, other than jsonb or arrays, is a binary
search in Java. DuckDB pushes neither that call nor a subquery below a view's computed columns, so a list that may guard a fallible one is still printed.

**Cost.** Such a list no longer skips row groups, though it still skips files.

**Test.** `PrintedConstantTest`.
