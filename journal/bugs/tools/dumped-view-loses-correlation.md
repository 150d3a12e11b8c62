# A dumped view loses a correlation after `SET SCHEMA`

**Found by** a model-run tester of stored definitions.

**Symptom.** A view read two tables named `prices`, and had both `prices.net` and `public.prices.net`. After `SET SCHEMA`, its subquery was dumped as `prices.net > prices.net`. The restore reported no error, and the view returned NULL instead of 5.

**Cause.** Not confirmed. `ViewTexts.addDistinctAliases` probably leaves the two-part reference unchanged and fails its equivalence test, after which the schemas are removed.

**Open.** No fix has been attempted. Give each table of the view its own alias.

**Test.** `DumpTest.viewKeepsItsCorrelationAfterSetSchema`, which is expected to fail.
