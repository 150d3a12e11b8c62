# Concurrent catalog queries ended a node

**Found by** a model-run stress tester, after the developer had measured the untracked memory.

**Symptom.** With 300,000 columns, sixteen sessions that counted `pg_class` exhausted a heap of 1 GiB.

**Cause.** Each statement built a map for every row of every schema table, `pg_attribute` included, and charged nothing.

**Fix.** The rows of `pg_attribute` are built only for a statement that reads it, and become vectors 4,096 at a time. `CatalogMemory` charges all rows to the pool until the statement
ends. Beyond 30% of the heap, a statement gets 53000, or 53200 if it alone needs that much.

**Cost.** A statement that reads `pg_attribute` after another schema table visits the relations twice. An open cursor's rows are not counted.

**Test.** `CatalogHeapTest`.
