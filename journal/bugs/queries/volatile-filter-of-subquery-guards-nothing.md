# A volatile filter of a subquery does not guard the enclosing query

**Found by** a model-run tester of recent fixes.

**Symptom.** On the local executor, `SELECT id FROM (SELECT * FROM a WHERE x > random()) t WHERE s::int > 1` gives 22P02 for a row that the subquery removes.

**Cause.** `Planner.compileFilter` kept a filter's own fallible conjuncts above its volatile one, but pushed those of the enclosing query below it.

**Fix.** It keeps those too. They then use no function index.

**Test.** `volatile_conditions.sql` in `DifferentialTest`.

**Regression.** A model-run tester of the fix found that a computed key, such as `id = $1 + 1`, scanned a view with a volatile condition, and that `id + 0 = 1` no longer guarded a cast in that condition.
`Planner.compileFilter` now retains a condition only if a fallible part of it reads the filtered rows, and pushes a copy that discards errors. `NestedViewLookupTest` shows both.
