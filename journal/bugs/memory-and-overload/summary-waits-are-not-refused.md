# Queries waited for a summary without limit

**Found by** model-run benchmarks. On an overloaded machine, aggregates of one key with `min` and `max` waited up to 26 s. With 5,000 statements at 20,000 queries/s, the p99 of admitted queries was 10.6 s.

**Symptom.** The queries were not refused with 53000, so their backlog kept growing.

**Cause.** A query that waits for another's scan or update of a summary, for the log of a table's rollups, or for their fork, needs no core. No queue counted it; only the wait for a new rollup did.
This was found by reading and shown by a test. Neither benchmark was repeated, so it is not known whether these waits explain all of their delay, or why the updates were that slow.

**Fix.** These waits pass through an admission for the node, with the limits of cold reads. Each summary also has its own, because the quick updates of others would hide its backlog. One admission covers all attempts of a
query: the release of a lock wakes every waiter, which would look like progress.

That left the admitted queries waiting for the end of the work. A query that has waited 5 s behind 16 others now gets 53000, and so does any after 2 minutes. The build or update continues.

**Rejected.** A time limit after which the query scans: hundreds of waiters would then start the scan that the summary replaces.

**Cost.** While a first build or a large update keeps over 16 queries waiting for more than 2 to 5 s, further ones get 53000. So do those of a burst beyond the first 16, which used to be served. The first 16 wait, so that a small connection pool is not refused.

**Tests.** `SummaryOverloadTest`, `ReadAdmissionTest`.
