# The cost of projections, stored masks and row slots on cached tables

Stored masks make a liveness test slower, row slots make a flush slower, and every statement now measures its CPU time. Does the main job on cached tables pay for that?

Three alternating runs each, on an idle 32-core AMD EPYC virtual machine. Each commit ran its own client. No answer was wrong, and no request failed.

```sh
taskset -c 0-23 bin/wharf cluster start --dir /tmp/wharf
WHARF_JAVA_OPTIONS=-Xmx16g taskset -c 24-31 bin/wharf bench mixed --profile baseline --dir /tmp/wharf --rows 10000000 --multiple 10 \
  --warmup-seconds 25 --before-seconds 10 --after-seconds 10 --other-databases 3 --bursts 0 --closed-loop-seconds 5
```

| | 0.6 | `4f1180a1` |
|---|---|---|
| Worse p99 from the start of the MERGE, ms | 37, 22, 24 | 26, 55, 23 |
| MERGE, s | 1.26, 1.09, 1.28 | 1.31, 1.17, 0.98 |
| Closed loop: queries/s | 45,000; 47,800; 50,600 | 42,500; 46,900; 52,900 |
| Closed loop: ingest p99, ms | 33, 20, 18 | 35, 33, 21 |
| CPU time of `ingest`, with the load and the warm-up, s | 268, 244, 244 | 257, 260, 250 |
| Of `dashboards` | 476, 446, 449 | 452, 460, 465 |
| Of `maintenance` | 98, 86, 87 | 95, 96, 94 |

The job still holds 10x. The host was busy during the first run of 0.6. Against its other two, the nodes use 2 to 10% more CPU time, so a small cost is likely.
The dashboards' p99 of 55 ms in one run was not investigated. The load at 1x was not compared.

## With streams, ordered reservations and packed descriptors

`7c4e80ac` against `7ed9f7d2`, in three alternating pairs on a contended host. Both builds were overloaded in the first pair at ten times the load, which is omitted.

| | 0.6 | 0.7 |
|---|---|---|
| Worse p99 at ten times the load, ms | 88, 73 | 68, 24 |
| Worse p99 at 1x, ms | 12, 11 | 15, 11, 11 |
| Its `MERGE`, s | 0.40, 0.51 | 1.23, 0.57, 0.69 |

The nodes' CPU time differed by about 8% at most. The `MERGE` may have become slower. This profile has no projection.
