# A READ COMMITTED block could not catch up after a COPY

**Found by** a model-run tester of the fixes.

**Symptoms.** While a block was open, 17 unrelated tables lost their unflushed rows. After a later conflict, a small `COPY` ran again with new serial values, which is 40001 if the client has
read them. The fifth-last bulk `COPY` gave 40001 with a hint about changed keys.

**Cause.** To bound its heap, such a transaction drops its older snapshots once they retain an estimated 32 MiB, except those of its last four bulk writes. A statement without its snapshot
can only run again.

**Fix.** A `COPY` keeps references to the uncommitted segments that it wrote, which retain no snapshot. Without its snapshot, it catches up by inserting those rows again, with their generated values.
So does one that has its snapshot, if earlier statements have replaced their files of its table, or changed their rows of a table without a key.

**Rejected.** Keeping every snapshot restores the unbounded heap. Moving each `COPY` to the newest snapshot at every release costs time in transactions that never conflict.

**Cost.** Such a catch-up reads and uploads the rows of each released `COPY` again.

**Tests.** `ReleasedSnapshotTest`, and the tests of `COPY` in `OlderSnapshotTest`.
