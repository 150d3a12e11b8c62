# A dumped view confuses two tables of one name

**Found by** a model-run tester of the operator's tools.

**Symptom.** A view over `prices, sibling.prices` was dumped as an ambiguous query after `SET SCHEMA` or a rename of one of them.

**Cause.** `ViewTexts` removed the schema from each column reference of that name, or used the name as an alias.

**Fix.** Each such `FROM` item gets its own alias, if the edited text binds to the same plan.

**Cost.** None.

**Test.** `DumpTest.viewDistinguishesTablesOfOneNameAfterAMove`.
