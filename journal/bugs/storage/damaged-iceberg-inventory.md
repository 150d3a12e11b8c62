# One damaged Iceberg inventory stopped a database's garbage collection

**Found by** a model-run tester of operations.

**Symptom.** Dropped tables' files stayed, `DISABLE ICEBERG` did not help, and `verify` was clean.

**Cause.** Both the collector and the publisher failed on the inventory, so nothing replaced it. The verifier did not read it.

**Fix.** The publisher replaces a damaged inventory like a missing one, and the verifier reads inventories. The collector still waits for the replacement, since it cannot know what readers use.

**Cost.** The table's copies are written again, and a running reader may fail.

**Test.** `IcebergTest.replacesADamagedInventory` and `GarbageCollectionTest.verifierReportsADamagedIcebergInventory`.
