# A stored `regtype` or `regclass` literal follows the reader's search path

**Found by** a model-run tester of the operator's tools.

**Symptom.** A view with `'mood'::regtype` read another schema's type, broke after a rename, and did not restore from a dump. A `regclass` literal of a default, check or `RETURN` body had the same faults.

**Cause.** The stored text kept the name as it was written.

**Fix.** A `regtype` literal stores the type's id, in the form that earlier releases already read, and so depends on the type. A `RETURN` body depends on the table of a `regclass` literal, as a view does. A default or check stores it with its schema.

**Open.** That qualified name was the attempt for defaults and checks. It ends the dependence on the search path, but a rename still makes each write 42P01, and a dump can create the table before the one that it names. These texts have no list of dependencies, and no release reads a table's id in a literal.

**Cost.** Definitions of earlier releases keep their names until they are created again.

**Test.** `StoredDefinitionTest.regtypeLiteralKeepsItsType`, `regclassLiteralOfAReturnBodyKeepsItsTable` and `regclassLiteralOfADefaultIgnoresTheSearchPath`; `DumpTest.objectLiteralsKeepTheirObjects`, and `regclassLiteralOfADefaultFollowsItsTable`, which is expected to fail.
