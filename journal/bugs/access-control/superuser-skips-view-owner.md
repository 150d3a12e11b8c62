# A superuser read a view whose owner had lost SELECT

**Found by** a comparison of the manual with the code. PostgreSQL gives 42501.

**Symptoms.** A view failed for every role but superusers, so an administrator's test of a revocation or of a new owner showed nothing.

**Cause.** `SessionAccess.checkStatement` skipped all checks for a superuser, including those of other roles' privileges.

**Fix.** A superuser's statement that reads a view checks the owners of the views. A view without an owner or with a dropped one, as the first releases left them, stays
readable, and so does a table that was dropped after the snapshot. A backup reads storage, not views.

**Cost.** A superuser's query on a view pays the same check as any other role's, and `wharf export` of such a view gets 42501.

**Test.** `PrivilegeCoverageTest.superuserReadsViewWithPrivilegesOfItsOwner`.
