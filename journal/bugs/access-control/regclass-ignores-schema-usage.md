# A regclass literal ignored schema USAGE

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** `'hidden.items'::regclass` and `pg_table_size('hidden.items')` succeeded without `USAGE` on the schema.

**Cause.** The binder replaced the name by its OID, and left nothing to check.

**Fix.** A bound statement lists the schemas of its literals, and each execution needs `USAGE` on them.

**Limits.** Names that are resolved at run time, as by `to_regclass`, are not checked. They reveal nothing new: as in PostgreSQL, any role may read `pg_class` and get a size by OID.

**Cost.** None.

**Test.** `SearchPathAccessTest.regclassLiteralNeedsSchemaUsage`.
