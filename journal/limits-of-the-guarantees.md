# Where the guarantees are weaker than the design's goals

A model compared the manual with the goals of the design, and found 15 differences. Each is either unavoidable or a [known issue](../docs/known-issues.md).

| Goal | Difference | Verdict |
|---|---|---|
| No group slows another | Groups that share cores do | Known issue |
| A p99 of 200 ms | Missed with cold caches and on S3 Standard | Known issue |
| The same | Missed at 200 GB | Known issue |
| A backlog delays only its group | All groups get 53000 when nothing can be flushed or checkpointed | [One group can no longer cause that](bugs/memory-and-overload/one-group-floods-all.md). Without any flush, a finite heap must refuse everyone |
| An overload is refused | Only after 2 to 5 s | Known issue. A shorter delay would also refuse bursts that succeed |
| A commit is in every later snapshot | Other sessions' snapshots can be 3 s old | The goals allow 5 s for other groups. `read_consistency = strong` removes the delay at the cost of a round trip, which no design can avoid while reads outlive the owner |
| A storage majority serves | Not after some exclusions | [Serving could lose a write](bugs/storage/storage-majority-does-not-serve.md). Known issue |
| A dead machine loses nothing | Only one bad disk at a time | A write that two of three disks acknowledge cannot survive the loss of both, and waiting for all three would not survive a dead machine |
| Of two conflicting writes, one aborts | Both can commit | The loser is aborted and run again, with the outcome of a serial run |
| A commit is visible within 5 s | A read can be refused instead | A node without storage cannot know that its snapshot is recent |
| Writes without an owner are refused | A write that was already sent waits | It may have committed, so a refusal could be false |
| A takeover within 15 s | It needs a storage majority, and a restart of all machines takes longer | A lease cannot be moved without storage. The restart is a known issue |
| A long scan keeps its files | Not if its node is silent for 10 minutes | A silent node cannot be told from a dead one, whose files must be freed at some time. The scan gets 72000, never wrong rows |
| A group owns a database | One node of that group does | The goal holds, since that node has one group |
| ETL commits beside ingest | It can end in 40001 | The goals require one of two conflicting writes to abort, and ingest must not wait |
