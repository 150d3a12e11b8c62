# A new member got a role's privileges without its policies

**Found by** a model-run tester of access control.

**Symptom.** Just after `GRANT contractors TO maria`, her first statement on another node ignored the role's restrictive policy, and a `DELETE` removed restricted rows.
A block also committed after the revocation of a role that it had needed for a policy or for a column.

**Cause.** The plan had the policies of the node's cached roles. The check of privileges failed with those, passed with the current ones, and kept the plan. A commit repeated only
the privileges, and only for the first write of each kind on a table.

**Fix.** `StatementRun.bindCheckedPlan` binds again until the plan has the policies of the roles that passed the check. That alone misses a check that passes with old roles and a new table grant. So
`SessionAccess.confirmPolicyRoles` reads the roles after each change of the catalog, and in each statement on a table that has a policy for other roles. A commit repeats its check for each role and set of
columns, and is 40001 if the policies differ.

**Cost.** One read from storage in each statement on a table that has a policy for other roles than the user's; concurrent statements of a node share it. Policies for `PUBLIC` cost one read for each session and DDL statement.

**Test.** `PolicyRoleChangeTest`.
