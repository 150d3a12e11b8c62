# Checks, defaults, types and names changed their meaning

Found by a model-run tester of SQL, in a comparison with PostgreSQL 18. Most cases have one cause: Wharf stores a definition as text, and binds it again in a changed context.

| Case | Cause | Fix |
|---|---|---|
| After `ALTER TYPE timestamptz`, a check's literal was read in UTC, and invalid rows were stored | The quoted literal took the column's new type | The check is bound before and after the change, and each literal whose type would differ gets a cast to its old one |
| The default `'2023-12-31 23:59:59.999999'` became 1 January as a `date` | It was cast to the old type with its precision | The cast has no modifiers |
| `CREATE TABLE AS` of a union with NULL rounded later rows, and `coalesce(a, a)` lost its scale | Any constant counted as declared, and no other expression did | A constant is declared only by a cast. `CASE`, `COALESCE`, `NULLIF`, `GREATEST`, arrays, subqueries and `VALUES` follow PostgreSQL |
| In `WITH RECURSIVE`, a reference to a later query read the table of that name | Queries were bound in written order | Each is bound at its first reference |
| `DROP CONSTRAINT IF EXISTS` left a named `NOT NULL` | The name was discarded | It is stored, and `DROP` and `RENAME CONSTRAINT` find it, as well as the default name |
| A view with `public.t.c` failed after `SET SCHEMA` | The qualifier was compared with the current schema | In a stored view, it matches the table that the view named without a schema |

A stored view can have modifiers that its query no longer gets, so `CREATE OR REPLACE VIEW` also accepts the types that the old query has today.

Cost: one optional field in stored columns. Checks that an earlier version retyped are not repaired, because their old types are not stored.

Test: `migrations.sql` of `DifferentialTest`.
