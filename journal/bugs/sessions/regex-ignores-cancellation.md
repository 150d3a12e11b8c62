# A regular expression match ignored timeouts and blocked its node

**Found by** a model-run tester of resource limits. Six matches with a `statement_timeout` of 1 s still ran after 30 s, and
`SELECT 1` on their node had no answer.

**Cause.** RE2/J takes time proportional to the text's length times the pattern's size, and neither yields its carrier thread nor
checks for cancellation. Writes, the check of constants and query workers had no cancellation check for functions at all.

**Fix.** A long match reads its text through `CancellableText`, which reports steps to `CancellationPoints`. Every function call
reports steps by the size of its values, and every place that evaluates functions installs a check. DuckDB cannot interrupt its
own RE2, so patterns of more than 1,000 elements run in Java.

**Cost.** One more call for each character of a long match; not measured.

**Test.** `ExpressionLimitsTest.timeoutEndsSlowMatch`.
