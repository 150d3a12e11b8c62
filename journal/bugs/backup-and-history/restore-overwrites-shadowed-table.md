# RESTORE TABLE overwrote a table of another schema

**Found by** a model-run tester of the operator's tools.

**Symptoms.** `orders` meant a temporary copy, or one earlier in `search_path`. `RESTORE TABLE orders` to a version before that copy existed rolled back `public.orders`.

**Cause.** The name was resolved only in the catalog of the past version.

**Fix.** A restore that would overwrite a table is 42P07 if the name now means another relation. A dropped table still returns to its schema, which overwrites nothing.

**Cost.** One lookup of a name.

**Test.** `RestoreTargetTest.refusesNameThatNowMeansAnotherRelation`.
