# SQLAlchemy could not reflect a table among 60 with serial keys

**Found by** a model-run tester of clients. `get_columns` had no answer in 45 s.

**Cause.** Catalog functions are subqueries, and `pg_get_serial_sequence(attrelid::regclass::text, attname)::regclass` nests
four. Each argument was copied into the condition of the enclosing lookup, where DuckDB evaluates it on a cross product, and
`to_regclass` had no equality to join on.

**Fix.** `to_regclass` is an equality join, and arguments with subqueries are computed once, before the lookup. The first change
alone still left 300 tables without an answer in 12 s; with both it takes under 1 s.

**Cost.** None measured.

**Test.** `QuadraticPlanTest.findsSequencesOfManyTables`.
