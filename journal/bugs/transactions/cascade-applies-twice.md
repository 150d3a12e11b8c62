# ON UPDATE CASCADE moved children twice, or never ended

**Found by** model-run testers of schema objects and of stress.

**Symptom.** After a renumbering of 300,000 keys, 66,528 children had another parent. A swap of two keys never ended in a cycle of cascades, or with a column in two foreign keys.

**Cause.** Each group of 16 MiB of keys, and each further action, was joined to rows that had their new keys already.

**Fix.** One action joins all its groups to one snapshot. `MovedRows` hides the rows to which the statement has given a new key from later actions on the same column.

**Cost.** If foreign keys share a column, the keys of the cascaded rows count toward the heap for uncommitted writes.

**Test.** `UpdateCascadeTest`.

## Two writes in one statement

`WITH w AS (UPDATE tenants SET id = id + 1) UPDATE products SET id = id + 1` gave an order another product, or was 23503. The tenants' cascade changed the
orders first, so they no longer matched the old keys of their products. The actions of a write whose table has more renumbered ancestors in the statement now finish first.
A randomized check that each child keeps the parent with its immutable id found this, and nothing in statements with one write.
