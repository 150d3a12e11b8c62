# Garbage collection

## Problem

Flush and compaction replace files all day, and the log grows by up to a thousand entries a second. Something must delete
them while a 30-minute scan reads old files, a MERGE uploads files that no manifest mentions yet, and an owner may be
paused in the middle of a put. Deleting too much loses data or fails queries; deleting too little fills the store.

## What other systems do

From their documentation and issue trackers; nothing here was reproduced.

- StarRocks keeps old versions for 30 minutes (formerly 5) and lets longer queries fail. Age alone is a guess about
  the longest query.
- SlateDB guarded old manifests with a minimum age. A stalled writer could recreate a deleted slot and acknowledge a
  write that nobody reads. Its fix is a boundary that rises before deletion, and fences that are
  kept. Its readers' checkpoints were manifest writes, which left about 28,000 manifests per database.
- Neon delays each delete until the control plane confirms the deleter's generation, and never reuses an object name.
- Iceberg and ClickHouse have both deleted the files of a commit whose outcome was unknown and which had succeeded.
  So a writer here never deletes anything.

## Decisions

### The pin is the upload lease

| Option | Why not |
|---|---|
| Delete unreferenced files older than some age | A slower upload commits descriptors of deleted files |
| A lease record in the log for each bulk transaction | A commit before the first upload, and renewals. A workspace is immutable and has no `close`, so nothing marks the end of the lease |
| One lease per node, rotated | The node must know which transactions use which lease, which is the pin table again |
| **Name each object after the version that its writer started from** | Chosen |

A writer already pins that version. The collector commits "all leases below version H are revoked, except these pinned
versions" to the log, and the owner refuses objects of a revoked lease. Uploading costs nothing extra, and the revoked set
is a number and a short list. Revocations merge by union, because two collectors, or one that was paused, can deliver
them out of order.

### No history of removed files

A long pin should hold its own files and not every later one. That needs each file's lifetime. Keeping a list of removed
files in the state would put it in every checkpoint. Instead the lifetime is bounded from both sides: the version in the
key is no later than the file's commit, and the version at which the collector first saw the file both unreferenced and
revoked is no earlier than its removal. The second number lives only in the collector's memory. A restart makes it later,
which delays a deletion and never hastens one.

The first idea used only the key's version: keep a file while any old pin is at or above it. That is safe, but with
overlapping long scans some such pin always exists, and old files would never go.

The price was a listing of all the database's objects in each round, or 2,000 requests for a million files. Keys sort by
lease, so a round now lists from the oldest lease that was valid in the previous round, and adds the files that the previous
round saw referenced. Only an upload that finished after its revocation escapes both, and an hourly full listing finds it.
Reading the removed files from the log would also save the walk over the state, but costs a request for each entry.

### Pins per node, not per query or per database

A node writes one object for all its databases, at most every 2 s. It publishes a standing pin before it first reads a log,
and the collector fixes its version before it reads the pins. So either the collector sees the pin, or the node starts at
a version that the collector has not passed. A query only changes a counter in memory.

The first version wrote pins with a plain put. The simulation showed a put that had timed out taking effect after a later
one: the node believed that its new pins were stored and did not write them again for 30 s, so the collector revoked the
lease of a running transaction (72000), or kept garbage. The write is now conditional.

Pins turn out not to be needed for correct answers. Object names are never reused, so a reader whose pin lapsed finds a
file missing and fails with 72000. That is why their expiry may depend on a clock (10 minutes, on the collector's).

At first that timeout also applied after `kill -9`, so the standing pin of a killed node stopped collection for 10 minutes.
`LongScanTest` kills the owner, and passed only when the files that it waits for had been replaced before the kill. An eviction
for refused connections is now recorded as the state `crashed`, and that node's pins expire after 10 s. They do not expire at
once, because a firewall can also refuse connections; such a node registers again and keeps its pins.

A review showed that the last claim was wrong. Behind such a firewall the node is evicted again within a second of each
registration, so a collector saw `crashed` and unchanged pins in every round, and dropped them after 10 s. The timeout now
restarts with each change of the node's record, which includes its incarnation. That also makes the 10 minutes count from the eviction,
and not from the last renewal up to 30 s earlier. The other cases hold: the kernel of a paused process accepts connections, a
partition gives timeouts or "no route", which are not refusals, and `evicted` never turns into `crashed`. `LongScanTest` passed
with its reader's node stopped for 3 minutes. What remains is a firewall that rejects both the node's port and its own storage
requests for over 10 s. Its readers may get 72000.

### Checkpoints share chunks, so they need a conditional write

A paused ex-owner can finish a checkpoint that reuses chunks of its previous one after the collector has deleted them. A
checkpoint therefore counts only when the root object names it, and that conditional write requires that the root still
names the checkpoint from which the chunks were reused. The floor lives in the same object, so a reader gets both with one
request.

### Finding fences

Trimming must skip fences. Reading every entry before deleting it would double the log's traffic, and a list of fences in
the checkpoint would grow for good. A fence is at most 43 bytes and a listing gives sizes, so only entries of up to 48
bytes are read.

### Retention of 2 minutes

At the reference ingest rate the log grows by several MB/s, three times over in the replicated store, so a retention of
hours is not affordable on local disks. Readers do not depend on it, because they have pins. Its only visible effect was how
long a transaction id could be looked up, so the few outcomes that were reported as unknown are now stored separately.
