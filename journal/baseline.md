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
had no such stall. The guesses were the first garbage collection, upserts that meet cold columns, and write-back.

A fourth run, with the kernel's counters sampled each second, points to write-back. The load had left 10 GB of dirty pages,
presumably the compute nodes' cache files, which are never synced. Seven seconds after the MERGE the kernel wrote them out at over
2 GB/s for four seconds, on the disk that a local cluster shares with its storage nodes. In that phase COPY, INSERT and upserts
all had a p99 of 390 to 510 ms, and the commit loop's time was spent waiting for storage. The stall was not timed to the second,
and that run also had an unexplained dashboard p99 of 590 ms before the MERGE.

The next thing to try is to write cache files back in small steps as they are created. That moves the writes into the steady
state, so it needs alternating runs at 1x too.
