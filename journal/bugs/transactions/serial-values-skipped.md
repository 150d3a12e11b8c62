# An insert skipped as many serial values as it had rows

**Found by** the public suites, without a known cause. The developer reproduced it with an INSERT of wide rows, whose first id
was 25,001.

**Cause.** The local executor took the values, exceeded its budget, and passed the query to the general executor, which took new
ones.

**Fix.** `CounterReplay` gives the values of the abandoned run to the next. A query that restarts after a worker's failure or
lack of memory still leaves a gap, as the manual permits. We did not reproduce the earlier gaps of 2,048 and 8,192 values, which
may have that cause.

**Cost.** A volatile query that starts locally reaches its session through a proxy.

**Test.** `SerialGapTest`.
