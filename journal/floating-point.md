# Floating-point aggregates and functions

## Problem

The public suites showed `covar_samp` as 119.99999999999997 for 120, and `cbrt(x) = cbrt(10.0)` as false for x = 10: a constant
was folded with the JDK's `Math`, and the column went through DuckDB's libm. `sum(real)` accumulated in double precision.
A sweep of about 17,000 statements with random and edge inputs, on both executors and PostgreSQL 18, found more:

- `DISTINCT` applied to each native part. `var_pop(DISTINCT i)` of -3, 3 and 1 counted the square 9 once, and
  `sum(DISTINCT interval)` removed equal fields. Both now collect their values.
- DuckDB's `quantile_cont` computes `lo * (1 - d) + hi * d`; PostgreSQL and the local executor compute `lo + d * (hi - lo)`.

It found no different value in numeric division, `avg`, rounding or casts.

## Options

| Subject | Option | Result |
|---|---|---|
| Moments | Native parts on shifted arguments, rounded for integers (the previous design) | 24 aggregates for one `corr`; fractions still differed |
| | Collect the values, finish in Java | Not built: memory grows with the rows |
| | Youngs-Cramer in Java, through DuckDB's C API for aggregates | Chosen. PostgreSQL's bits for the same row order, and one implementation for both executors |
| `sum(real)` | The same API, in single precision | Chosen. A merge of states uses a double-precision total, so 10 million ones summed in parallel are exact |
| `sum`, `avg` of doubles | The same API | Not built: with groups, `sum(real)` in Java took 1.2 to 1.3 times as long as the native `sum`. DuckDB multiplies a constant vector by its length, so 300 times 0.1 is 30, and 30.000000000000156 in PostgreSQL |
| `percentile_cont` | A sorted list | 1,288 / 336 / 1,081 ms against 238 / 133 / 470 natively (5 million rows; 1, 100 and 100,000 groups) |
| | Two native medians of padded lists | 860 / 290 / 782 ms |
| | An unsorted list, and quickselect in Java off the heap | Chosen |
| Functions | Call libm from Java | Chosen. `FunctionAgreementTest` now compares all bits |

## Cost

Milliseconds on the general executor, best of three, for 10 million rows; the window has 500,000 rows and a frame of 51. The builds
ran one after the other on a machine with a load average of 48 to 96 on 32 cores, so only large ratios are meaningful:
`sum(float8)` did not change.

| Before / after | No groups | 100 groups | 1 million groups | Window |
|---|---|---|---|---|
| `sum(float8)` | 60 / 124 | 142 / 188 | 702 / 1,064 | 318 / 237 |
| `sum(real)` | 69 / 71 | 117 / 236 | 524 / 1,309 | 281 / 306 |
| `stddev` | 233 / 106 | 163 / 317 | 1,938 / 1,504 | 938 / 288 |
| `corr` | 2,012 / 202 | 1,290 / 399 | 15,558 / 1,788 | 3,272 / 370 |
| `percentile_cont` | 554 / 710 | 293 / 373 | 1,786 / 1,923 | |

## What still differs

The last digits, wherever the order of additions differs from that of PostgreSQL's serial plan: `DISTINCT`, grouping sets, window
frames that DuckDB's segment tree combines, and the summary cache, whose sums are exact.
