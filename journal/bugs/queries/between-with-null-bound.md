# BETWEEN with a NULL bound evaluates its operand

**Found by** `SuiteRunner`, in [sqllogictest](../../public-suites.md).

**Symptom.** `WHERE x BETWEEN NULL AND y` raises an overflow in `x`. PostgreSQL returns no rows.

**Cause.** PostgreSQL folds the condition to false while it plans. Wharf evaluates `x`.

**Fix.** None yet. No change was tried.

**Test.** `skipsOperandOfBetweenWithNullBound` in `SchemaKnownIssuesTest`, expected to fail.
