# Dropping a primary key broke a function that groups by it

**Found by** a model-run developer, in the code.

**Symptom.** `DROP CONSTRAINT` removed a primary key although a `RETURN` or `BEGIN ATOMIC` body read ungrouped columns through it. Each later call, and each view over it, got 42803. PostgreSQL refuses the drop with 2BP01.

**Cause.** `BindContext.listViewsUsingPrimaryKey` listed only views.

**Fix.** It lists such functions too, so `CASCADE` drops them, and `RESTORE TABLE` refuses to remove their key. As in PostgreSQL, a body in a string has no dependency.

**Test.** The differential script `sql_functions.sql`.
