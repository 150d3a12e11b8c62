# A transaction on many small tables stalled ingest

**Found by** a model-run tester of resource exhaustion.

**Symptoms.** A block that copied 1.8 MB into each of 130 tables sent 224 MiB to the owner, and other commits waited for 3 s.

**Cause.** The inline limit of 2 MiB applied to each table.

**Fix.** Once a transaction has 8 MiB of inline rows, a table's rows above 4 KiB become a file. A catch-up may use three times as much.

That made 166 files of 1,000 single-row inserts, so rows up to 512 KiB now stay inline until the transaction has 16 MiB.

**Cost.** More small files for such transactions.

**Test.** `LargeTransactionTest.boundsInlineRowsOfAllTables`.
