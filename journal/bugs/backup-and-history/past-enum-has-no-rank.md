# A past version skips the rows of a renamed enum label

**Found by** a model-run tester of schema objects.

**Symptom.** After `RENAME VALUE`, `min` and `<` under `AS OF` ignored the rows with the old label.

**Cause.** Ranks come from the current labels.

**Fix.** Ordering such an enum is 0A000, as cloning it is. Ordering by the past labels was rejected, because one statement can compare past with current values.

**Cost.** None.

**Test.** `RestoreCompletenessTest.pastEnumIsNotOrderedByRenamedLabels`.
