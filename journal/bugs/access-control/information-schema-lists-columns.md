# information_schema listed columns without a grant

**Found by** a model-run review of the documents.

**Symptom.** A grant on one column, or of `DELETE`, made `information_schema.columns` and `key_column_usage` list all columns of the table.

**Cause.** Both tested for any privilege on the table.

**Fix.** As in PostgreSQL, a column needs ownership, or `SELECT`, `INSERT` or `UPDATE` on it or on its table.

**Cost.** None.

**Test.** `HiddenValueTest`.
