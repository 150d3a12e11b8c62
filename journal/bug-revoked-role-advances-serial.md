# A revoked role advances a serial through an earlier clone

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** After `REVOKE ALL`, a role filled its clone, and inserts into the source got 2200H.

**Cause.** The right to share a generator was checked only when the copy was created.

**Fix.** A copy whose creator does not own the source records `requires_source_grant`. The permanent tables without that flag are the generator's sources. A write to a flagged or temporary
table may call the generator only while the user or the table's owner may insert into a source, or if no source is left. A flag survives the replacement of the source by its owner's clone, which a table id would not.

**Limits.** A permanent copy from an earlier release has no flag, and nothing tells it from its source. Drop it, or the column's default.

**Cost.** An optional stored field. One pass over the catalog for each serial column of a written flagged or temporary table, except for superusers.

**Tests.** The tests of generators in `PrivilegeCoverageTest`.
