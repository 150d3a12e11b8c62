# A revoked role advances a serial through an earlier clone

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** After `REVOKE ALL`, a role filled its clone, and inserts into the source got 2200H.

**Cause.** The right to share a generator was checked only when the copy was created.

**Fix.** A copy records `source_table_id`, unless a superuser or the source's owner itself made it. While that source uses the generator, a write to the copy may call it only if the user or the
copy's owner may insert into a permanent table that uses it without such a restriction. The same holds for any temporary copy.

**Failed attempts.** A flag instead of the id also outlasted the source's replacement. A model-run tester of the fix showed that it took any backup for the source, and so refused inserts into a copy that had replaced the source.

**Limits.** A permanent copy from an earlier release, or one whose source was dropped, keeps the generator that it shares with other copies. Drop it, or the column's default.

**Cost.** An optional stored field. One pass over the catalog for each serial column of a written restricted or temporary table, except for superusers.

**Tests.** The tests of generators in `PrivilegeCoverageTest`.
