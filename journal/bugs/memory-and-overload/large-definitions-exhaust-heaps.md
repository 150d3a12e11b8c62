# Long views exhausted the heaps of all groups

**Found by** a model-run tester of variants of earlier bugs.

**Symptoms.** A role without grants created 145 temporary views with a literal of 4 MB each. The nodes of every group, with heaps of 1 GiB, exited.

**Cause.** Each node that opens a database holds all its definitions, and nothing limited their size.

**Fix.** DDL that adds long text gets 54000 once the database has 32 Mi characters of it. No other fix was tried.

**Limit.** The number of relations has no limit, and concurrent transactions are checked separately.

**Cost.** DDL on a definition of over 16,384 characters visits all definitions.

**Test.** `DefinitionLimitTest`.
