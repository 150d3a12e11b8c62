# pgjdbc could not update a row through a result set

**Found by** a model-run tester of clients. `updateRow` got 42601.

**Cause.** The driver looks up each column's name by the table OID and column number of the row description, which were always 0.

**Fix.** `ColumnSources` traces the result columns of a query on one table. Comparisons of result columns ignore the source, so a
prepared statement survives a table swap.

**Cost.** As on PostgreSQL, pgjdbc's `getColumnTypeName` and `isNullable` now query the catalog, once for each column and
connection.

**Test.** `UpdatableResultSetTest`.
