# A repeated write of the access policy applied twice, or reported an error

**Found by** a model's reading of the code, and shown with an injected storage fault.

**Symptoms.** `CREATE ROLE` got 42710 although it had created the role. A repeated `ALTER ROLE` could undo another session's later change.

**Cause.** After a lost response, a store's repeated conditional put reports a mismatch. The session recognized its own change only if no other change had followed it.

**Fix.** The policy lists the ids of its last 64 transactions. After more changes than that between two attempts, the outcome is [unknown](../access-control/repeated-role-change-undoes-later-one.md).

**Cost.** Up to 2.5 kB in the policy, in a new optional field.

**Test.** `DatabaseSettingFaultTest.repeatedPolicyWriteSucceedsAfterAnotherChange`.
