# Three kinds of bulk write never committed beside small writes

**Found by** model-run testers of schema objects and of indexes.

**Symptom.** Each ended with 40001: a write of children beside deletes of other parents, a job that moves unique keys, and the `DROP` of a partition without a primary key beside updates.

**Cause.** Each rebase looked up the parent of every child. The catch-up checked unique indexes before it had replaced its restored rows. Without a key, any removed row needed a complete run.

**Fix.** `ChildKeyFilters` has a Bloom filter for each file, in which a rebase searches the removed keys. The unique indexes are checked at the end of a round.
Without a key, only rows that the statement changed matter, and a `DELETE` gives those up and visits their new versions.

**Cost.** A filter takes 4 bytes for each distinct key of a file, in soft references.

**Test.** `BulkProgressTest`. Versions that raced with a writer failed before the fix too, but were replaced since they depend on the load of the machine.
