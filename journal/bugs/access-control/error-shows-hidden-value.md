# An error showed a value that a view hides

**Found by** a model-run tester of the fix for [columns that failed on removed rows](../queries/projection-fails-before-join.md).

**Symptoms.** A view's own `content::int` failed on a row that it or an outer view removes, and the message quoted the value to a role that may read only the view.

**Cause.** No plan can avoid all such errors: a `HAVING` needs the grouping key of the rows that it removes.

**Fix.** Unless the role may read all relations below the statement's views, `RedactingExecutor` removes the values from the errors of a running query. The SQLSTATE stays.

**Limit.** The error still tells that some hidden row fails the view's own expression, but [not which one](error-depends-on-hidden-row.md).

**Cost.** Such a role does not see the value of a visible row in these errors either.

**Test.** `ViewErrorTest`.
