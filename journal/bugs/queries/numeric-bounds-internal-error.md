# Two bounds on a numeric without a scale failed with XX000

**Found by** generated comparisons with constants, during the review of the optimizer rules of DuckDB: `coalesce(amount, 1)
BETWEEN 1.0 AND 1.5` and `-1 < amount AND 0.5 >= amount` on the general executor.

**Cause.** Such a numeric is a struct in DuckDB. Its filter combiner merges two constant bounds into a BETWEEN, which has no
implementation for structs.

**Fix.** These comparisons use the sort keys of the structs, as those of arrays do.

**Cost.** A sort key for each compared value. A column on the left of an ordinary constant is unchanged.

**Test.** `expression_forms.sql` of `DifferentialTest`.
