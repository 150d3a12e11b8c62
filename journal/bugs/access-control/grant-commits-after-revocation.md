# A grant committed after its user lost the owner role

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** An open block's `GRANT` or `ALTER DEFAULT PRIVILEGES` committed after the membership that allowed it was revoked.

**Cause.** The commit repeated the check of bound statements, but these statements are authorized while their changes are planned.

**Fix.** If the user has lost a role since, the commit plans them again.

**Cost.** None otherwise.

**Test.** `PrivilegeCoverageTest.grantDoesNotCommitAfterLossOfOwnerRole`.
