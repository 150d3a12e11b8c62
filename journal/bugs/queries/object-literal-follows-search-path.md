# A stored `regtype` or `regclass` literal follows the reader's search path

**Found by** a model-run tester of the operator's tools.

**Symptom.** A view with `'mood'::regtype` read another schema's type, broke after a rename, and did not restore from a dump. A `regclass` literal of a default, check or `RETURN` body had the same faults.

**Cause.** The stored text kept the name as it was written.

**Fix.** A `regtype` literal stores the type's id, in the form that earlier releases already read, and so depends on the type. A `RETURN` body depends on the table of a `regclass` literal, as a view does. A default or check stores it with its schema.

The qualified name alone still made each write 42P01 after a rename, and a dump could create the table before the one that it names. No release reads a table's id in a literal, so a rename or move now edits
the defaults and checks of tables and domains in the same commit. `pg_depend` lists the literals, which orders the dump. A dump leaves a literal of the table itself in its `CREATE TABLE`, which now accepts that.

The default of a function's parameter, and a restored or cloned past definition, kept the former name, and so yielded the OID of a table that had taken it. A rename now edits parameter defaults too, and `PastReferences`
gives each literal the current name of the table that it named at the past version.

A literal in parentheses, as in `('t')::regclass`, follows too. `RelationRenaming` counts the parentheses before it that are not those of a call.

**Cost.** Definitions of earlier releases keep their unqualified names until they are created again. Such a rename is DDL on the edited tables too. The literal still holds a name: a
definition that commits concurrently with the rename keeps the former name.

**Test.** `StoredDefinitionTest.regtypeLiteralKeepsItsType`, `regclassLiteralOfAReturnBodyKeepsItsTable`, `regclassLiteralOfADefaultIgnoresTheSearchPath`, `regclassLiteralNamesTheCreatedTable` and `regclassLiteralsOfDefaultsAndChecksFollowTheirTable`;
`DumpTest.objectLiteralsKeepTheirObjects` and `regclassLiteralOfADefaultFollowsItsTable`; `PlannerKnownIssuesTest.regclassLiteralOfAParameterDefaultFollowsItsTable`,
`regclassLiteralOfARestoredDefaultFollowsItsTable` and `regclassLiteralsOfAPastCloneFollowTheirTables`.

**Open.** Where the literal keeps a former name, each use is 42P01. Once another table has that name, a default stores that table's OID without an error. A model-run tester of stored definitions found these cases. No fix
has been attempted, and their tests are expected to fail:

- A definition commits concurrently with the rename, in either order. The commit has no precondition on the table of a literal, and the owner does not parse the texts. A concurrent [drop](table-swap-breaks-regclass-literal.md) has no
  precondition either. `PlannerKnownIssuesTest.regclassLiteralFollowsAConcurrentRename`.
  The known dependents of a precondition could list the users of a literal, as they list [the callers of a function](virtual-column-added-during-replacement.md). The owner would then search all defaults and checks for each altered table, unless the catalog indexes them.
- A domain's check or default names a table that has a column of that domain. `pg_dump` reports a dependency loop, and the restore creates neither. It also failed in b697452f, which created each domain before the
  tables. PostgreSQL's dump adds such a check after the table, but `ADD CONSTRAINT` on a domain in use is 0A000 here. `DumpTest.domainCheckNamesATableOfThatDomain`.
