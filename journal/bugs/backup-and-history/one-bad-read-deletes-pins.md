# One damaged read deleted the pins of all backups

**Found by** a model-run tester of connectors, by reading.

**Symptom.** After one [truncated response](../storage/s3-response-ends-early.md), the collector deleted `catalog/backup-pins`, so a running backup could lose its files and need another attempt.

**Cause.** `BackupPins.readPins` deleted the object after any XX001. The Iceberg publisher discarded an inventory in the same way.

**Fix.** The S3 adapter returns no truncated object, and both callers read the object a second time before they discard it. No other code that handles XX001 deletes or replaces a stored object.

**Test.** `PinReaderTest.keepsThePinsOfABackupAfterOneTruncatedRead` and `IcebergRegistryTest.readsAnInventoryAgainAfterOneTruncatedRead`.
