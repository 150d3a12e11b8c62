# A virtual column keeps its values when a name resolves to another object

**Found by** a model-run tester of the operator's tools.

**Symptom.** A `VIRTUAL` column called `price`, whose body in a string calls `rate`. After `rate` was dropped or renamed, and created again, equal inputs had the values 2 and 101.
A column with `enum_last` kept its result after `ADD VALUE`. A new overload, or a function or domain in an earlier schema of the path, had the same effect.

**Cause.** Only [`CREATE OR REPLACE FUNCTION`](virtual-column-keeps-replaced-results.md) reached `VirtualColumns`. A body in a string has no dependencies, and the enum functions are bound as constants.

**Fix.** All DDL on functions and types passes `VirtualColumns.completeCommand`, and `DROP OWNED` passes `checkChanges`. They bind each virtual column before and after the statement.
A column has changed if only one of the two binds, or if the expressions differ along with their functions, named types or results of enum functions. `RESTORE TABLE` and `CLONE` use the same comparison.
A replacement or `ADD VALUE` then rewrites the table. Other DDL is refused, [for some tables](virtual-column-blocks-other-roles.md). The drop of a function conflicts with a new caller, [as its replacement does](virtual-column-added-during-replacement.md).

**Rejected.** Accepting the `DROP`, and rewriting at the `CREATE`: that rewrite is refused for several tables, which would then accept no write. It would also evaluate one role's checks with the privileges of any role that creates a function.
Refusing `enum_last` with 42P17, as PostgreSQL does, would leave existing columns stale, and make their dumps fail.

**Cost.** A script that drops and creates such a helper must use `CREATE OR REPLACE`. A helper that an earlier release has dropped can be created only after `SET EXPRESSION`. DDL on a function or type binds each virtual column that may use one twice.

**Open.** The comparison uses the statement's snapshot. If one transaction creates an overload or a type that captures a name, or drops a type, while another adds the column, both commit.
A precondition can name only a relation that exists, so one order of the commits needs a new kind of precondition. The alternative is that each `CREATE FUNCTION` alters the other functions of its name,
which makes ordinary DDL conflict and misses built-in functions and types. Neither was implemented. `QueryKnownIssuesTest.newOverloadConflictsWithANewVirtualColumn` is expected to fail.

**Test.** `StoredDefinitionTest.ddlCannotRedirectTheNamesOfAVirtualColumn`, `dropOwnedCannotRedirectTheNamesOfAVirtualColumn`, `dropOfAFunctionConflictsWithANewVirtualCaller`, `virtualColumnFollowsTheLabelsOfItsEnum` and `ddlThatKeepsVirtualValuesIsAccepted`.
