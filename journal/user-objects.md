# User-defined objects

Enums, domains, generated columns and SQL functions exist only in the binder and the catalog. Storage, the optimizer and both executors see text, CASE and
subqueries, so no write path or executor can forget one of them, and a table without them has the same plans as before.

**Types and functions are stored as relations.** They get transactional DDL, owners, comments, checkpoints and plan invalidation from that. Stored text names
them by id, so a rename changes one record. The owner checks dependencies at commit, which decides between a drop and a concurrent first use.

**An enum value is its label.** Ordinals would sort without a lookup, but `ADD VALUE ... BEFORE` would need an indirection anyway, and every output path (COPY,
JSON, arrays, Parquet, `AS OF`) would need the catalog. Data files encode repeated text with a dictionary. The costs are that range predicates on an enum prune
no files, and that `RENAME VALUE` would rewrite tables, so it is refused while the type is in use.

**Functions are inlined.** There is no call stack at run time. The calls whose meaning inlining would change are refused.

**A materialized view is a table with a query.** A table and a hidden view would need no new field, but owners, renames and drops would have to keep both in step.
`REFRESH` is the rewrite that `ALTER COLUMN TYPE` uses.

**A partition is an empty table that redirects to its parent.** Separate storage would multiply tails, key indexes and small files, and file statistics already
prune by time. As a table, a partition has an owner, grants, comments and dependent views without new code. Adding or dropping one makes a new version of the
parent's definition, so a concurrent insert binds again.
