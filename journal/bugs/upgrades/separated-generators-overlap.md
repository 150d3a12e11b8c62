# Separated generators yield equal values

**Found by** a model-run review of the documents.

**Symptom.** After an old copy and another owner's table stop sharing a generator, both continue from one value.

**Cause.** The separation starts a new counter above the values so far, and the old counter continues too.

**Fix.** Open. Disjoint ranges were considered and rejected: they would halve the range of a table's column on behalf of a role without any privilege on it, which the separation exists to prevent. The values of each table stay unique.

**Cost.** None.

**Test.** `ReleasedDataTest.separatedGeneratorsYieldDifferentValues`, which is expected to fail.
