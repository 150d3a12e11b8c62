# Log replay depended on a size estimate

**Found by** two model-run testers, of history and of resource exhaustion.

**Symptoms.** After an upgrade from 9e5e6f6 to b6e398dd, a database with an array column and a flush after its last checkpoint got no
owner, and each login failed. Separately, one array of 80,000 integers and 8,000 NULLs counted as 480 MB of unflushed rows, and a
result with one large array failed with XX000.

**Cause.** A tail chunk is sealed at an estimated 16 MiB, and a logged flush names its chunks by their first row ids. b6e398dd began to
extrapolate the size of arrays from 32 rows. It therefore replayed an older log with other chunk boundaries, and removed only the first of its
chunks for each input. Replay then failed, or it left the other chunks beside a file with the same ids, in which their rows were masked.
In the second case b6e398dd continued, and wrote flushes and checkpoints of that state.

**Fix.** `SegmentRealignment` applies a rewrite whose inputs do not match. It divides chunks at the inputs' id ranges, and moves each
output id from the segment in which it is live. Overlapping segments, in a checkpoint or after such a rewrite, are copied to tail chunks,
so no reader sees an overlap. The size of an array vector is now a sum over all rows, and no longer the size of an allocation.
Commits have format version 3, so that earlier builds refuse them.

**Rejected or failed.** Choosing the size rule by a commit's format version would keep each old estimate forever, and would not open a log that
both builds wrote. The first implementation realigned only if an input did not match. The test showed that this loses rows when b6e398dd has purged
the half-masked file: the input matches, but has more live rows than the output. Replay now counts the moved rows too.

**Not recoverable.** If an output's first id equalled that of a leftover chunk, b6e398dd replaced the chunk. Its rows are absent from a checkpoint
that b6e398dd wrote afterwards. This comes from reading the code.

**Cost.** Measuring arrays visits each row, and each element of a text or bytea array. A realigned flush copies at most two chunks for each run of inputs.

**Test.** `ChunkBoundaryReplayTest`.
