# A new column of a system view changed stored views

**Symptom.** After an upgrade from 0.6, `SELECT a.*, 7 AS seven FROM pg_stat_activity a` returned NULL for `seven`. A `NATURAL JOIN` with a table that has
`node_id` returned no rows, and an unqualified `node_id` became ambiguous or read the new column.

**Cause.** A view is stored as text, with the columns of each user relation that it reads. It has no such record for a system relation, and 0.7 adds columns to three.

| Option | Outcome |
|---|---|
| Record a dependency | 0.6 looks its id up in the user's catalog, so the view would fail there, even without `*` |
| Bind with the old columns, and after an error with the new | A new view whose name is also an outer column would silently read the wrong one |
| A comment with the column count in new texts | Chosen. A text without it sees the columns of 0.6, which ignores the comment |

**Remaining.** A node of 0.6 binds a new view with its own columns. Function bodies have no comment, and see the current columns.
Before another system relation gains a column, it must be added to `AddedSystemColumns`.

**Tests.** `StoredDefinitionTest` in `sql`, and `AddedSystemColumnsTest`.
