# A READ COMMITTED block could not catch up after a COPY

**Found by** a model-run tester of the fixes. **It is open.**

**Symptoms.** While a block was open, 17 unrelated tables lost their unflushed rows. After a later conflict, a small `COPY` ran again with new serial values, which is 40001 if the client has
read them. The fifth-last bulk `COPY` gave 40001 with a hint about changed keys.

**Cause.** To bound its heap, such a transaction drops its older snapshots once they retain an estimated 32 MiB, except those of its last four bulk writes. A statement without its snapshot
can only run again.

**Options.** Keeping every `COPY`'s snapshot restores the unbounded heap. Keeping only the target table's part would help unless ingest writes that table too. Neither was built. The hint now names the cause.

**Test.** `ReleasedSnapshotTest`, which is expected to fail.
