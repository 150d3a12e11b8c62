# The web console

## Problem

The console must show each group's latency and refusals over time from any node, without slowing a statement and without
another service to operate. Nodes had only a Prometheus histogram, which has no history.

## Options

Only the last option was built, so there are no comparative measurements.

| Option | Assessment |
|---|---|
| Query a Prometheus server | A local cluster would need one more program |
| Each node writes its samples to the object store | The history survives a crash, but every node writes forever, whether or not anyone looks |
| Scrape each node's `/metrics` from the console's node | The history starts with the first viewer, the HTTP ports are optional and not in the catalog, and running statements cannot go on an unauthenticated port |
| Each node samples its own histogram every 5 s, and reports over the peer RPC on demand | Chosen. A statement updates only the histogram that it already updated, an unwatched cluster sends nothing, and the cluster secret protects the statement texts. A node's history dies with it |

Windows end at multiples of 5 s on the wall clock, so a group's bucket counts can be added before a quantile is taken.
Averaging the nodes' percentiles would have been wrong. The page is rendered on the server, with inline SVG and no script,
so its content security policy forbids scripts altogether.

## Accuracy

The buckets grow by factors of 2 to 6, so a percentile is an estimate. In one run of `bench mixed` at 0.05 of the reference
load, on a busy machine, the console showed a median of 111 ms and a p99 of 488 ms for the scans over a minute. The
benchmark's own histogram had 109 ms and 287 ms for an overlapping period. Interpolation overstates a tail that lies at the
lower end of its bucket. 200 ms is a bucket bound, so whether a p99 is above that limit is exact.
