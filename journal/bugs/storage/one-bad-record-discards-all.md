# One unreadable record made a node discard all its records

**Found by** a model-run tester of storage.

**Symptom.** A bit flipped in a content file of a node that was `up`. The catch-up of a replaced disk read it, that node discarded its records, and the two empty nodes stayed `recovering`. If the file was missing instead, the node stayed `up` and the catch-up asked it for the same record without end.

**Cause.** No record was read before `up`. The only answer to corruption was to discard everything. RocksDB reports a missing file as an I/O error, which was only logged.

**Fix.** `RowSalvage` copies the readable rows to a new database. An unreadable record keeps its ballot and is marked as lost, so the node has forgotten no vote and is not a second empty disk. Proposers form no quorum whose highest value is lost, and `ValueRepair` fetches it. A missing file or a failed sector is corruption; any other read error stops the node.

**Failed attempt.** The first fix opened the corrupt database as usual, which fails if a table file is missing; a second model-run tester found that. It is now opened read-only and without `paranoid_checks`.

**Rejected.**
- Overwriting the record in place: the bad block stays, and a compaction that reads it stops RocksDB's writes.
- Dropping the record: with an empty peer, two nodes would then report an acknowledged key as absent.
- Letting a rejoin wait for a lost value: if the write was unfinished and only the bad node had it, its repair needs the vote of the rejoining node. That node skips the key and does not advance its synced epoch, unless its own disk is known to be bad.

**Limit.** A damaged write-ahead log, manifest, state row or whole table file of keys hides which votes are missing, so the node needs its [mirror](damaged-log-and-replaced-disk.md), or else rejoins as an empty one. If a second disk is empty too, writes may be lost, so only the operator can decide: `--accept-data-loss` rebuilds from the third node (`StorageRepairTest`).

**Cost.** Storage format 4. The node does not serve during the copy, which needs as much free space as its records.

**Tests.** `DiskDamageTest.refillsEmptyDiskWhilePeerHasUnreadableContent`, `refillsEmptyDiskWhilePeerHasUnreadableRecordRows` and `neverReportsAKeyAsAbsentWhoseOnlyCopyIsUnreadable`. The simulation makes rows of each kind unreadable.
