# A snapshot from before a grant kept a replaced function

**Found by** a model-run tester of access control.

**Symptom.** A role without grants held a snapshot. The owner replaced the function of a view or policy, and then granted. The role read unmasked values or all tenants' rows. It also did so
through an imported snapshot, after a new membership. `ON CONFLICT ON CONSTRAINT` found a row by a column without `SELECT`.

**Cause.** The [test for changed definitions](old-snapshot-bypasses-view.md) followed only relations, and an imported snapshot counted as taken with the memberships of the login. A named arbiter recorded no column.

**Fix.** `RelationUses` lists the expanded functions. A replaced one counts like a change of the policy or view. An imported snapshot counts as taken without rights. An arbiter records its columns.

**Cost.** Replacing a policy's function is 40001 for the transactions that are open.

**Test.** `HiddenValueTest`, `RowSecurityTest.namedArbiterNeedsSelectOnItsColumns`.
