# The baseline

Commit `bbdabd0` is the baseline: the main job runs from start to finish on it, and later speed work is measured against it.

It already has the local executor, pushed versions, file announcements and flush, because the modules were written against fixed
interfaces and came together at once. The job first completed a few commits earlier, at a small size.

The first full run, two commits before it, at the reference load with a 500,000-row MERGE into 20 million rows, shared its 32 cores with other work at a
load average above 100. All 177,398 answers were right and the reconciliation was exact. The p99 from the start of the MERGE was
8.5 s for ingest and 272 ms for dashboards. On ten separate virtual machines the figures were 2.4 s and 506 ms;
[heap growth](heap-growth.md) has the cause.
