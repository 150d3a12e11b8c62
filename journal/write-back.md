# Write-back of cache files

## Problem

In two of three runs on 100 million rows, ingest stalled for 0.7 s and 2.1 s in the ten seconds after the MERGE, while dashboards
stayed under 13 ms and their data under 9 ms old. No node logged a warning. The three runs on 20 million rows, without hot keys,
had no such stall. The guesses were the first garbage collection, upserts that meet cold columns, and write-back.

A fourth run, with the kernel's counters sampled each second, points to write-back. The load had left 10 GB of dirty pages,
presumably the compute nodes' cache files, which are never synced. Seven seconds after the MERGE the kernel wrote them out at over
2 GB/s for four seconds, on the disk that a local cluster shares with its storage nodes. In that phase COPY, INSERT and upserts
all had a p99 of 390 to 510 ms, and the commit loop's time was spent waiting for storage. The stall was not timed to the second,
and that run also had an unexplained dashboard p99 of 590 ms before the MERGE.

## Change

One thread of each node syncs new cache files a mebibyte at a time.

## Result

At commit `2c1e356`, three runs on 100 million rows had an ingest p99 from the start of the MERGE of 36, 14 and 17 ms, against 27,
426 and 1,860 ms before. Many other changes lie between the two, and the phases were 5 s longer, so this does not measure this
change alone. The first run still had an ingest p99 of 778 ms later, in the closed loop; its cause was not identified.
