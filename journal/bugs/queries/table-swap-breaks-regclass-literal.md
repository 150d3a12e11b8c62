# A table swap makes each write of a table with a `regclass` literal fail

**Found by** a model-run tester of stored definitions, before any release had the bug.

**Symptom.** A default had `'orders'::regclass`. After `orders` was renamed to `orders_old`, replaced and dropped, each write that evaluated the default was 42P01, and a dump did not restore its table.

**Cause.** The literal [follows a rename](object-literal-follows-search-path.md), but `DROP` ignored it.

**Fix.** `LiteralCascades` examines the definitions that remain after a statement which drops a table or view, including `DROP SCHEMA` and `DROP OWNED`. A literal of a dropped relation is 2BP01, as in PostgreSQL. `CASCADE` drops the default or check,
whoever owns it. `pg_depend` now lists the literals of parameter defaults too, so that `pg_restore --clean` drops the function first.

**Cost.** A `DROP` that earlier releases accepted can need `CASCADE`. Only the node that binds the statement checks this, so a node of an earlier release does not. PostgreSQL drops a domain whose default has the literal, with its columns; Wharf drops the default.

**Test.** `LiteralCascadesTest`, `PlannerKnownIssuesTest.regclassLiteralOfADefaultPreventsTheDropOfItsTable` and `DumpTest.regclassLiteralOfAParameterDefaultIsRestoredAfterItsTable`.

`CASCADE` drops a function whose parameter default has the literal, as it drops one whose `RETURN` body reads the table (`PlannerKnownIssuesTest.cascadeDropsAFunctionWhoseParameterDefaultNamesTheTable`).
A table's default that calls the function then prevents the drop.

**Open.** `CASCADE` keeps a generated column whose expression has the literal, so its next use is 42P01.
