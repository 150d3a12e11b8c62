# Compaction stored the damage of a cached file

**Found by** a model-run tester of resource exhaustion, from a model's design review.

**Symptoms.** Eight bytes of a file in the maintenance node's cache were overwritten. After the next compaction all nodes returned the wrong value,
and `wharf verify` passed. After the cached files were deleted, scans failed with 58030 until a restart.

**Cause.** The cache verified a file only at its first use, local reads checked no checksum, and no error removed an entry.

**Fix.** `PagedFile` verifies each block that it reads, and downloads the file again after any error. Files without a trailer get block checksums in
memory. Unpaged files are verified before and after they are read. The cache compares a file's inode, size and modification time at each use, and
every 100 ms for a mapped key index. The column cache does the same once a second. A new file's checksum comes from the bytes in memory. A file whose write-back fails is deleted.

**Limit.** This left DuckDB scans, mapped indexes and mapped columns without checksums. See [silent damage](silent-cache-damage.md).

**Cost.** One `stat` for each opened file. A page read is extended to 16 KiB boundaries, and costs a CRC-32C and a copy. Not measured.

**Test.** `DamagedCacheTest`, `ColumnCacheTest.rebuildsColumnsWhoseFilesWereOverwritten`.
