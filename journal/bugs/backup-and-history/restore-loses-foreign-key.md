# Restoring a dropped parent and child loses the foreign key

**Found by** a model-run design review.

**Symptom.** The child was restored with a notice, and accepted orphans.

**Cause.** A dropped table returns with a new id, and the key named the old one.

**Fix.** `PastReferences` accepts a table with the parent's name and columns if it has the parent's owner, or a superuser. Another role's table of that name does not count.

**Cost.** None.

**Test.** `RestoreCompletenessTest`.
