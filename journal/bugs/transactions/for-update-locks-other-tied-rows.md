# FOR UPDATE returned one tied row and locked another

**Found by** a model-run audit of subplans that [run twice](../queries/tied-subplan-runs-twice.md). After
`SELECT ... WHERE id IN (SELECT id ... ORDER BY priority LIMIT 1) FOR UPDATE`, another session updated the returned row, and both committed.

**Cause.** The query and the unchanged write of each table were separate plans, often on different executors. Only the ties of the outermost `LIMIT` were broken.

**Fix.** The query runs once, with the row address of each locked table as a hidden output. `LockingStatement` collects the addresses in bitmaps, reads those rows
by address, and writes them unchanged. Beyond 256 KiB the result waits in an unlinked, checksummed file. A catch-up runs the query again if its tables changed, and compares a
hash of the result. That also ended the refusals of tables without a primary key, column aliases and volatile functions, and the 40001 of any result over 8 KiB on a changed table.

| Other option | Why not |
|---|---|
| Add the input columns as sort keys to every operator that chooses among ties (tried) | It changed the row of `preferred UNION ALL fallback LIMIT 1`, raised the errors of a view's unread columns, made `string_agg` fail with 0A000, and could not settle `nth_value` |
| Make the query a write whose `RETURNING` rows are the result (released in 9d61dbd5) | A write has one table and returns one row for each changed row, so joins and set-returning functions still ran twice. The result counted against the heap limit of `RETURNING` |
| Lock each batch as the client fetches it (not built) | An address is valid only in its snapshot, and other statements can run while a portal is suspended |

**Cost.** The first row is sent only after the last is locked. A catch-up does not recompute single keys, so a large locking query on a table under constant writes repeats whole in each round.

**Test.** `RowLockTest`.
