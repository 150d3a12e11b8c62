# One small update of large spilled rows ended the node

**Found by** a model-run developer, from a tester's lead.

**Symptom.** A node of 512 MB took over 6,000 unflushed partial rows, a tenth of them with a value of 960 kB, and [spilled](partial-rows-are-not-spilled.md) them. `UPDATE w SET c1 = c1 + 1` ended it with `OutOfMemoryError`.
With 3,000 rows it survived.

**Cause.** Before a commit, `InlineExpansion` measures what the rows would inherit from unflushed versions. It merged all rows with their bases first, which copies spilled values.

**Fix.** It merges and counts one row at a time, and stops at the limit. Three related gaps were found by reading, and did not end a node in these runs:

| Gap | Fix |
|---|---|
| An owner applied all queued commits speculatively, without its limits | Speculation stops after 32 MiB of new rows |
| A checkpoint charged three copies of a chunk, but a spilled one takes four | It charges four. This has no test |
| Decoding spilled pages was no cancellation point, so a query stayed in `RowSizes.measureSegments` after its timeout | Each page is one, and so is the printing of a write's query |

A flush that storage refuses decodes its rows again at each attempt. That is unchanged: it reads them in charged slices, and no run with refused flushes exited for it.

**Cost.** None was measured.

**Tests.** `SpilledBaseUpdateTest`, `StateTransitionsTest`, `SpilledPartialRowsTest.readOfStoredValuesEndsAtItsCancellation`.
