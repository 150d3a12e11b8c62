# Dashboards waited for seconds after a bulk write, with data on S3

**Found by** a model-run benchmark of 2d38bc9f, in one run on a busy machine.

**Symptom.** The dashboards' p99 was 6.5 s in the worst 10 s after another group's `MERGE`, and that of ingest 420 ms. On the built-in store, they were 12 and 120 ms.

**Result.** It does not repeat on 13aa3cd3 or later. The [same command](../../../docs/operations/s3.md#latency-with-a-data-bucket) ran three times each, alternately, on 14 cores of their own:

| | 13aa3cd3 | b697452f |
|---|---|---|
| Ingest p99 from the start of the MERGE, ms | 43, 45, 38 | 49, 61, 42 |
| Dashboard p99 in the worst 10 s from then on, ms | 16, 24, 22 | 15, 21, 19 |
| The slowest dashboard query from then on, ms | 274, 293, 238 | 336, 299, 220 |
| MERGE, s | 2.2, 1.8, 2.6 | 2.5, 3.0, 2.7 |

One more run of b697452f at a load average of 120 gave 49 and 37 ms for the first two rows. Nothing was changed for this bug, and 2d38bc9f was not run again, so it is not known whether the busy machine or that release caused the wait.
