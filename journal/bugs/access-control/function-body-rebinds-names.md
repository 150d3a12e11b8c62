# A new column or a tenant's overload changes a function, and opens a policy

**Found by** a model-run tester of access control, and a model-run design review.

**Symptom.** A new column captured the parameter of a policy's function, and `public.lower(name)` replaced a built-in call. A reused column name or enum label changed results too.

**Cause.** Each call resolved the stored text of a `RETURN` or `BEGIN ATOMIC` body again.

**Fix.** A function stores a `Resolution`: its text with ids, and its relations and columns as a view has them. `ObjectDependencies` keeps those on the owner. `FunctionBodies` resolves a function of an earlier release within the first DDL that could affect it, in the catalog from before that statement. Refusing such DDL was rejected, since PostgreSQL accepts it. Earlier releases stored a string with `SET search_path` like these bodies, so only a single expression follows a renamed table.

**Cost.** Three stored fields, which earlier releases ignore. Dropping what a new body names needs `CASCADE`.

**Test.** `FunctionBodyTest`, with seeded DDL for new and earlier functions.
