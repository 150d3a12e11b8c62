# `wharf_transaction_status` was wrong in another database

**Found by** a model-run tester of histories.

**Symptom.** A commit that had got 40003 was reported as `not committed` to a session of another database.

**Cause.** The id named no database, and the lookup searched the session's.

**Fix.** The id ends with the database's id, and the lookup goes there. An id without one is `not committed` only if this database has stored that outcome.

**Cost.** Ids are 37 characters longer.

**Test.** `OutcomeLookupTest.findsTheCommitOfAnotherDatabase`.
