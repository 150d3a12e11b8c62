# A volatile condition kept all rows or none

**Found by** a model-run tester of the core.

**Symptom.** `DELETE FROM events WHERE random() < (SELECT rate FROM sampling)` removed all of 300,000 rows or none. So did `UPDATE`, `SELECT`, `HAVING`, `ON` and
`TABLESAMPLE` with a computed percentage, and a rate from a one-row `FROM` item. In a correlated or lateral subquery, `random() < d.rate` kept all rows of an outer row or none.
Since [lateral calls refer to their outer row](lateral-volatile-call-runs-once.md), `random() < 0.1` did so too. The local executor was right, which hid the bug on small tables.

**Cause.** DuckDB moves a condition to the lowest relation that has the columns that it reads, even if it is volatile. That was the subquery's only row, or the outer side of a dependent join.
`JoinLowering` also computed `random() IN (subquery)` of an outer join as a column of one input.

**Fix.** `VolatileConditions` prints a filter's other conjuncts first, then a projection that adds a marker column `random()`, and then the volatile conjuncts, whose calls read the marker. An inner join's
volatile conjuncts become such a filter. Those of an outer join read a marker of each input. The marker reads no column, so it needs no privilege, cannot fail, and suits an input without columns.

A call therefore runs for each row of a join even if it reads only one input, as on the local executor. PostgreSQL would move that condition to the input's scan.

A volatile operand of `IN (subquery)` makes an outer join lateral. In a `FULL JOIN` it is compared with an array of the subquery's rows.

**Not covered.** In a `FULL JOIN`, such an operand that is a row or an array still runs for each row of one input, because the array comparison takes neither.
`QueryKnownIssuesTest.evaluatesVolatileRowOperandOfFullJoinForEachPair` shows it.

**Cost.** One more random number for each row. A volatile condition no longer reduces an input before its join.

**Test.** `volatile_conditions.sql` in `DifferentialTest`. Over 30 of its statements differed without the fix.
