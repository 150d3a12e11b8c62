# Separated generators yield equal values

**Found by** a model-run review of the documents.

**Symptom.** After an old copy and another owner's table stop sharing a generator, both continue from one value.

**Cause.** The separation starts a new counter above the values so far, and the old counter continues too.

**Fix.** Open. The values of each table stay unique, and a new copy by a role that may not insert into its source overlaps in the same way.
Disjoint values need a division of the column's range, so one table loses a part of it. Which table is the copy is not stored: ids are random, the catalog has no order of creation, and a definition's version is that of its last change.

**Failed attempt.** The new counter started halfway between the last value and the type's maximum. The test below passed, but a table that had replaced its source then generated 1073741824 instead of 1,
which `PrivilegeCoverageTest.copyThatReplacesSourceKeepsGeneratorBesideBackups` rejects. An original that writes first would lose half of its range in the same way, on behalf of a role without any privilege on it.
The overlap would also return once the old counter reached the middle, which is at about 16,000 for a `smallserial`.

**Cost.** None.

**Test.** `ReleasedDataTest.separatedGeneratorsYieldDifferentValues`, which is expected to fail.
