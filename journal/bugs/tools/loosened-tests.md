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

A third review by a model found these.

| Commit | What it loosened | Now |
|---|---|---|
| 747607b3 | Sent `COPY` instead of `INSERT` in the test of a parallel restore | Both are tested, and the product is fixed |
| 011ebc70 | Removed two scripts and half of the generated statements from `DistributedDifferentialTest` | Restored |
| fd7281c4 | Put only two forms of subquery on the nullable side of an outer join in `computed_columns.grammar` | Unions, groupings and windows are there again without a barrier. Only the forms on which PostgreSQL itself can fail keep one |
| 09572e70 | No longer expected a witness to record the cluster format | Not restored yet. A witness does not follow the shard map |

`QueryKnownIssuesTest.searchesLongListAfterOrAboveOuterJoin` reached its timeout of 2 minutes on an overloaded machine, and took 74 s on a busy one, for 20 million calls of a search. It now has a tenth of the rows and
ten times the items, so a quadratic plan costs the same, and it took 20 s. A second model found it as strict for the placement above an outer join. Its list is now too long to be printed in any case,
so only `QuadraticPlanTest.searchesLongListAfterOr` tests the rule for lists after `OR`.
