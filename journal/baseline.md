# The baseline

Commit `bbdabd0` is the baseline: the main job runs from start to finish on it, and later speed work is measured against it.

It already has the local executor, pushed versions, file announcements and flush, because the modules were written against fixed
interfaces and came together at once. The job first completed a few commits earlier, at a small size.

The first full run, two commits before it, at the reference load with a 500,000-row MERGE into 20 million rows, shared its 32 cores with other work at a
load average above 100. All 177,398 answers were right and the reconciliation was exact. The p99 from the start of the MERGE was
8.5 s for ingest and 272 ms for dashboards. On ten separate virtual machines the figures were 2.4 s and 506 ms;
[heap growth](heap-growth.md) has the cause.

## Open: an ingest stall on 100 million rows

In two of three runs on 100 million rows, ingest stalled for 0.7 s and 2.1 s in the ten seconds after the MERGE, while dashboards
stayed under 13 ms and their data under 9 ms old. No node logged a warning. The three runs on 20 million rows, without hot keys,
had no such stall. Untested guesses: the first garbage collection, which the 120 s retention puts at about that time; write-back
of the load's cached files on the shared disk; upserts that meet a file whose columns were not warmed because the ingest node's
cache was full. The report's figures by shape would tell the last from the others, but were not kept.
