# One cost model for loads and builds

## Problem

Each cache decided by itself when repeated reads had paid for a load or build. They counted in values, visits, rows, downloaded bytes, loaded bytes or nanoseconds,
three had their own window of a minute, and two their own credit for free capacity. No cost could be compared with that of another class.

## Design

`ReadCosts` has the estimates, in nanoseconds. `BreakEven` sums the reads that a build would avoid, and has the window, on an injected clock, and the credit.

| Option | Verdict |
|---|---|
| Measure the costs at run time | On paper only. A slow machine would take other paths, also in tests |
| Calibrate all constants again | Not done. It changes decisions, and so needs the full-size job |
| **Convert each rule at the rates that the code already implied** | Chosen. The thresholds stay, but for rounding by under 1% |

The rates: a loaded byte takes 5 ns, and a downloaded one half of that. A scattered read was 16 copied values and a visit to a file 128. We set the read to 80 ns, which is a guess; only the ratios decide anything there.

| Rule | Counted | Now |
|---|---|---|
| `DeferredStructure`, `ZoneMap` | Remaining reads | `reachesCost` |
| `FileGroups` | Visits | `trySpend` |
| `ScanLoadPolicy`, `KeyCache` | Loaded and downloaded bytes | `tryRestart` |
| `TableCache`, `ColdLookups`, `MappedIndexes` | Bytes or nanoseconds, each with its own window | `createWindowed`; the last two also `addFreeCapacityCredit` |
| `ResolvedColumns`, `DecodedColumns` | Rows | `hasPaid` |

This gains no speed, and about as many lines were added as removed. CPU time was not compared. The common unit showed one contradiction: a page costs a lookup 15 µs, but a scan 82 µs, so scans load their columns sooner.

## What remains

- Calibrate `ReadCosts`, first the two costs of a page.
- Summaries and rollups (`SummaryEntry`, `RollupAdvisor`, `WindowTotal`, `GroupTable`, `GroupDirectory`) count rows of the query budget. `FilterMembership` counts misses, and `QueryStatistics` runs.
- `ColdLookups` and `QueryStatistics` still use measured time. The callers of `createWindowed` pass the system's clock.
- The choice among access paths (`SegmentSelector`, `StoredIndexSelector`, `ColdScan`, `ScanBudget`) still uses limits in rows and bytes.
- `EXPLAIN` still runs the local plan. Its documented lines for projections and stored indexes are recorded by the operators as they run, and the budget of a join depends on the rows
  that its first side finds. Without a run it needs an estimate from each operator; until then it would lose those lines, or name the wrong executor.
