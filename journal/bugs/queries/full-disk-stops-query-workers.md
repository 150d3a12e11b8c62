# A query worker cannot restart on a full disk

**Found by** a model-run tester of the core.

**Symptom.** After a worker's exit on a full disk, every query of the general executor got 58000. `SELECT FOR UPDATE` with a large result got 58030 instead of 53100.

**Cause.** Each worker unpacked DuckDB's library at its start. `ResultSpool` reported every failure as an I/O error.

**Fix.** The node keeps its unpacked library open, and workers load it through that descriptor. `DiskErrors` selects the SQLSTATE. In a first attempt, the file's name had the prefix of this module's jar, which workers of a packaged node then loaded instead. A worker still needs an empty directory.

**Cost.** None.

**Test.** `WorkerSupervisorTest.startsWithoutUnpackingTheLibrary`.
