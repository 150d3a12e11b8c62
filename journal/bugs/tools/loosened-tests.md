# Six tests had been loosened

Found by a model's review of the history. The stricter forms below found no defect. A second model rejected four of the first replacements as weaker than the originals:
a comparison to 12 decimals, no bound on a series of steps, named statements in only 500 requests of a session, and clients that still skipped a node. A third model accepted the present forms,
except that of a6e9bd24: a single step may still read 1,000 rows, and only removing the read-ahead would restore its bound. That step now has an exact count.

| Commit | What it loosened | Now |
|---|---|---|
| e2a9ee26 | Replaced the rows of a covariance whose last digit differed from PostgreSQL's | Restored. The last digit now agrees |
| d751ef40 | Emptied a simulated node's cache at every start | Only at its first start in a run, so a restart keeps the cache |
| 6e23fe52 | Cut the rows of `row_order.sql` 7.5-fold | Restored |
| a6e9bd24 | Raised two bounds of `SummaryCacheTest`, when summaries began to read ahead | One step may read ahead, but the original bound of 30 rows holds for the average of 50 steps. Both steps that read ahead have exact counts, and those rows are not read again. A query without read-ahead meets the original bounds in every step |
| 97c1d751 | Stopped naming plain statements in `bench faults` | All are named. `DEALLOCATE ALL` after every 500 requests keeps a session below its limit |
| 9a3d5f90 | Let benchmark clients skip a node that refuses them | Reverted. A failed connection is reported again, but no longer counts as a write of unknown outcome |

A later review by a model found two more.

| Commit | What it loosened | Now |
|---|---|---|
| cfcf0d11 | Removed seed 4027093 from `StoreSimulationTest` | Restored, and it must pass |
| 47fd381c | Let `IncrementLoad` and the simulation's `Workload` accept any 53000 | They accept only that of a saturated owner, which was a 57P03 before that commit |
