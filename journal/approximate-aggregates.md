# Approximate aggregates

## Problem

An exact distinct count or percentile keeps all values of a group, and sends them all through an exchange.

## Options

Only the chosen ones were built, so these are arguments and not measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Library | DataSketches, called from both executors | The states of DuckDB's own functions cannot merge with those of the local executor |
| Plan | The binder expands a call into an aggregate that returns a sketch, and a scalar function of it | Accumulators and summaries take one argument, and each percentile would have its own sketch |
| Distinct estimator | The composite one, a function of the registers | The default is more accurate, but depends on the order of the rows, so executors would disagree |
| Percentiles | KLL on longs with the order of the doubles | KLL on doubles ignores NaN, and t-digest has no error bound |
| State in DuckDB | A handle of a Java object, with a memory limit | A state of the full size could spill, but would cost 4 to 10 kB for each small group |
| Deletes in a summary | The bucket becomes inexact and is scanned again, as for `min` | Counting each value is the exact `count(DISTINCT)` |

In a rolling upgrade, a node of the previous release does not know the functions. By the code, its task fails and the query runs elsewhere; that is not tested.
