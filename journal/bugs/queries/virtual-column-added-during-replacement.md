# A virtual column that is added during a function's replacement keeps the old results

**Found by** a model-run tester of stored definitions.

**Symptom.** One transaction replaced `f`. Before it committed, another added a `VIRTUAL` column `g` that calls `f`. Both committed, and a row had `g = 1` and `f(id) = 11`.

**Cause.** The replacement [rewrites the tables](virtual-column-keeps-replaced-results.md) whose columns call the function when the statement runs, and its commit does not conflict with a new caller.

The same held for `SET EXPRESSION`, `CREATE TABLE`, `CLONE`, `RESTORE TABLE` and the replacement of a calling function. In the other commit order, only a direct call had a precondition.

**Fix.** `VirtualCalls` lists the functions that a virtual column may call, also indirectly. DDL on a table, or on one of those functions, has preconditions on the table and all of them. An altered function lists
its calling tables as known dependents, so the owner refuses the commit after a new one. The list includes the function's own id. An earlier owner ignores the additional ids, and the owner
does not look for callers if that id is missing, as in the commits of an earlier writer. Indexes need nothing: one that calls a user's function is only declared.

**Cost.** In a transaction block, the later commit is 40001; a single statement runs again. `COMMENT ON FUNCTION` also gives the function a new definition version, and so conflicts with DDL or `TRUNCATE` of a calling table; a precondition cannot tell it from a replacement. A body in a string counts as calling each function whose name occurs in it. The race remains while the owner or the writer
has an earlier release.

**Test.** `StoredDefinitionTest.newVirtualColumnConflictsWithAReplacement` and `concurrentDdlOutsideBlocksKeepsVirtualValuesCurrent`. `DumpTest.virtualColumnFollowsAConcurrentlyReplacedFunction` expected the first commit
to succeed; it now requires 40001, and the same values after a retry.
