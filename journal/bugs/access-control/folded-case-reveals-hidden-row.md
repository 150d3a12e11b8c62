# A CASE on a setting revealed a hidden row

**Found by** a model-run tester of access control.

**Symptom.** A view removes rows with `IN (subquery)`, and has the column `CASE WHEN <setting> THEN quantity ELSE current_setting('app.quantity')::int END`. With an invalid setting,
the general executor failed for each hidden key, and not for a missing one. `code::int = ANY (CASE WHEN <setting> THEN codes ELSE <array setting> END)` with 2,100 elements revealed the row with an invalid code.

**Cause.** `BarrierAnalysis` runs before constant folding, and took both columns as deferred. After folding, the first reads no column and the second is oversized, so `ProjectionSplitter` defers neither.

**Fix.** `FoldedColumns` predicts whether folding may remove all column references. A column that may become a failing constant is first evaluated on NULL operands,
and the barriers are fenced if that fails. `DeferredColumnSizes` counts the largest result of such a `CASE` array.

**Failed attempt.** Treating such a column as a condition fenced `round(CASE WHEN <setting> THEN 10.0 / quantity ELSE 0 END, 2)` in a `WITH` table, so a lookup failed on another row.

**Cost.** Such a view runs one further query for each statement. It is also fenced if the branch that is taken fails on NULL operands, as `10 / coalesce(quantity, 0)` does.
A `CASE` that may select a computed array counts as oversized: see `computed-array-fences-common-table.md`.

**Test.** `ViewErrorTest.errorOfAFoldedCaseDoesNotDependOnTheReadersCondition`.
