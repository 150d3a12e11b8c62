# Six tests had been loosened

Found by a model's review of the history. The stricter forms below found no defect. A second model checked them: only those of d751ef40 and 6e23fe52 are as strict as the
originals. The others are stricter than before, but still weaker than the originals, and the clients of the other benchmarks still skip a node.

| Commit | What it loosened | Now |
|---|---|---|
| e2a9ee26 | Replaced the rows of a covariance whose last digit differed from PostgreSQL's | Those rows are back, beside the exact case. They are compared to 12 decimals, because the order of floating-point additions is unspecified |
| d751ef40 | Emptied a simulated node's cache at every start | Only at its first start in a run, so a restart keeps the cache |
| 6e23fe52 | Cut the rows of `row_order.sql` 7.5-fold | Restored |
| a6e9bd24 | Raised two bounds of `SummaryCacheTest`, when summaries began to read ahead | The bounds stay, since the behavior changed. Each is followed by an exact count, which shows that those rows are not read again |
| 97c1d751 | Stopped naming plain statements in `bench faults` | The first 500 requests of each session name them, which stays below the session's limit |
| 9a3d5f90 | Let benchmark clients skip a node that refuses them | The clients of `bench faults` connect to one node each, and record its refusal |
