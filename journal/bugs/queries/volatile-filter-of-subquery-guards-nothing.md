# A volatile filter of a subquery does not guard the enclosing query

**Found by** a model-run tester of recent fixes.

**Symptom.** On the local executor, `SELECT id FROM (SELECT * FROM a WHERE x > random()) t WHERE s::int > 1` gives 22P02 for a row that the subquery removes.

**Cause.** `Planner.compileFilter` kept a filter's own fallible conjuncts above its volatile one, but pushed those of the enclosing query below it.

**Fix.** It keeps those too. They then use no function index.

**Test.** `volatile_conditions.sql` in `DifferentialTest`.
