# BETWEEN with a NULL bound evaluates its operand

**Found by** `SuiteRunner`, in [sqllogictest](../../public-suites.md).

**Symptom.** `WHERE x BETWEEN NULL AND y` raises an overflow in `x`. PostgreSQL returns no rows.

**Cause.** PostgreSQL folds the condition to false while it plans. Wharf evaluates `x`.

**Fix.** `NullComparisons` replaces a comparison with the constant NULL, and the part of a condition that it decides. It runs after the binder, so privileges and grouping are still checked.

**Test.** The differential script `guards.sql`.
