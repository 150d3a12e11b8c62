# Silent damage to a cached file gave wrong answers

**Found by** a model's review of [the first fix](cache-damage-becomes-durable.md).

**Symptoms.** A cached file changed without a new modification time, as it does on a failing disk. A sum on cached columns was 111,059,779
instead of 124,789,010, upserts stored 30,019 duplicate keys, and DuckDB scans gave wrong values or parse errors.

**Cause.** These readers trusted a file after its first verification. The kernel reads a mapped page from the disk again at any time.

**Fix.**

- `CheckedBuffer` serves every read of a mapped key index or column. It copies the blocks of 64 bytes to the heap, and verifies and uses the copy.
  Dense reads share one copy, and scattered ones are prefetched. A damaged index is downloaded again within the read. A damaged column is evicted, and
  the query starts again.
- `ScanVerifier`, in the query worker and at the query's priority, verifies the scanned columns before the first response, before the last, after any error, and for an eighth
  of the time in between. A new change time reveals a write that was undone. A streamed file is verified before and after its scan, and so are all files of a rerun after a crash.

**Options that failed.**

| Option | Why not |
|---|---|
| Parquet page CRCs, zstd frame checksums | DuckDB's Parquet reader never reads a CRC. Many chunks are not compressed, and existing files have neither |
| A verifying file system in DuckDB | Versions 2.0.0 and 2.0.1 export no function that registers one. Its main branch has `duckdb_v2_vfs_*`, which would close both remaining gaps |
| Verify each mapped block once, or periodically | Leaves a window in which a wrong value can be stored |
| A multiplicative hash in registers instead of a copy and a CRC | No faster: 23 ns for a cached load with either, against 1 ns unverified |
| `temp_file_encryption`, whose GCM tags protect spill files | It detected the damage, at 18.3 s of CPU instead of 5.3 s. But DuckDB's source encrypts a buffer in place before it writes it, and keeps the buffer loaded if the write fails. A full disk could then give another query wrong values |
| That encryption, and a restart of the worker after a failed write | We read the source again for 2.0.1, which still encrypts in place. Any query's thread evicts any other's buffer, and the failure goes only to the evicting query. That one may be stalled or cancelled, so the other can answer before Wharf learns of it, or without Wharf ever doing so. A full disk is far more common than silent damage |
| Checksums of spill files by Wharf | DuckDB reuses and deletes their blocks without a callback, so Wharf sees neither the written nor the read bytes |
| No spilling | Every query that exceeds its memory would get 53200 |

**Left open, and closed by [the block cache](../../block-cache.md),** which replaced `ScanVerifier`: DuckDB's spill files had no checksums, and bytes that were wrong only in DuckDB's own read were missed.

**Cost.** Median milliseconds on 4 million rows, one run each, on a machine with 32 cores and a load average of about 120:

| Statement | Before | After |
|---|---|---|
| Lookup by uuid key | 0.10 | 0.09 |
| Aggregate on 800 scattered rows | 0.32 | 1.24 |
| Aggregate on 20,000 adjacent rows | 6.0 | 6.2 |
| Insert of 100 uuid keys | 9.3 | 12.0 |
| One whole row through DuckDB | 22 | 46 |
| Aggregate on all rows through DuckDB, CPU time | 161 | 186 |

A DuckDB scan that ends early or skips row groups now reads its columns whole. Key indexes and columns take a sixteenth more disk space.

**Test.** `SilentCacheDamageTest`, `ScanDamageTest`, `SpillDamageTest`.
