# ON UPDATE CASCADE moved children twice, or never ended

**Found by** model-run testers of schema objects and of stress.

**Symptom.** After a renumbering of 300,000 keys, 66,528 children had another parent. A swap of two keys never ended in a cycle of cascades, or with a column in two foreign keys.

**Cause.** Each group of 16 MiB of keys, and each further action, was joined to rows that had their new keys already.

**Fix.** One action joins all its groups to one snapshot. `MovedRows` hides the rows to which the statement has given a new key from later actions on the same column.

**Cost.** If foreign keys share a column, the keys of the cascaded rows count toward the heap for uncommitted writes.

**Test.** `UpdateCascadeTest`.
