# REFRESH read tables without a privilege

**Found by** a model-run tester of access control.

**Symptom.** A role with `CREATE` on one schema read any table: a function of its materialized view had a failing cast of a subquery in the argument of `AS OF`,
and the error quoted the rows. A function in a refresh also needed no `USAGE` on the schemas that it named.

**Cause.** A refresh recorded a function's relations as sources of the view, so they were neither counted nor checked like the statement's own. The argument of `AS OF` runs during the
binding, before any check, and `CREATE FUNCTION` refused the clause only if its validation reached it.

**Fix.** A refresh records those relations as the statement's own, and `StatementChecker` checks all reads of a refresh for the view's owner. The binder refuses `AS OF` in a function before it binds the argument.

**Cost.** An owner without `USAGE` on such a schema now gets 42501, as in PostgreSQL.

**Test.** `OwnerRightsTest`.
