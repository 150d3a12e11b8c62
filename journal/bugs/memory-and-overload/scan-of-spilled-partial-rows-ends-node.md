# One scan of spilled partial rows ended the node

**Found by** a model-run tester of the memory fixes.

**Symptom.** A node of 512 MB took over 70,000 unflushed updates of 20 of 123 columns, and [spilled](partial-rows-are-not-spilled.md) them. One export of the table ended it with `OutOfMemoryError`.

**Cause.** Readers of partial rows assumed that holding a row costs one reference. A spilled row is a new copy of all its stored values. A pass of a scan is sized by one column,
and held such copies for all of its chunks, without a charge.

**Fix.**

| Reader | Bound |
|---|---|
| Scans, lookups, index builds, and rewrites to complete rows | `SpilledValues` holds only the base and the column ids of each row. It decodes the requested columns one page at a time, into charged vectors |
| Flushes, and bulk updates whose bases are spilled rows | The copies are charged to a `SliceSizer`, which repeats the slice with fewer rows |
| Checkpoints | Unchanged: they decode one chunk at a time |

A page has at most 512 KiB, unless it is one row. [Updates](update-of-spilled-rows-ends-node.md) and [replays](replay-is-not-charged.md) were bounded later.

**Cost.** A scan reads each page once more for each stored column. This was not timed.

**Tests.** `SpilledPartialRowsTest`.
