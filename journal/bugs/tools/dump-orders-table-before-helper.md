# A dump creates a table before the helper of its generated column

**Found by** a model-run tester of generated columns. **Open.**

**Symptom.** A generated column calls a function whose body in a string calls a helper, and a function with a `RETURN` body reads the table.
`pg_dump` can then put the table before the helper. The restore reports 42883, and omits the table and its rows.

**Cause.** Wharf expands the function when it creates the table, but `DependencyRows` has no `pg_depend` row for a name in a string body. No fix was tried.

**Workaround.** Give the calling function a `RETURN` body before the dump.

**Test.** `DumpTest.generatedColumnIsRestoredAfterTheHelperOfItsFunction` is expected to fail.
The tester also saw a function precede the table that its parameter default names. That no longer occurs, which `parameterDefaultIsRestoredAfterItsTable` tests.
