# A lease renewal could wait for a session without a core

**Found by** a model-run developer, who looked for the reason why [cold reads cost a node its lease](../../cold-reads.md#what-failed).

**Symptom.** In overloaded runs, a node's store requests took over 5 s, and it was evicted.

**Cause.** The renewal has its own thread, and takes no permit, bulk connection or storage queue of blob reads. But it shared locks with sessions:

- the monitor of `FrameWriter`, through which all senders write to a storage node's vote connection, including the record lookups of cold reads;
- the lock of `SecureRandom`, through the id of each catalog write and each conditional put on S3, and the delay before a retry.

On Java 25, the release of a monitor wakes one waiter. If that is a virtual thread without a carrier, a platform thread behind it stays blocked although the monitor is free. A program of three threads showed that
for 5 s. The sessions of an overloaded node wait seconds for a core. The benchmark was not repeated, so it is not shown that this caused those evictions; their node also had allocation stalls.

**Fix.** A sender leaves its frame to the one that is writing. Write ids come from a counter with a random start, and delays from `ThreadLocalRandom`. Locks inside the S3 client remain.

**Cost.** A sender may write the frames of others. That was not timed.

**Test.** `FrameWriterTest`. The ids and delays have none.
