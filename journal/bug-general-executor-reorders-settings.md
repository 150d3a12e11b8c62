# The general executor skips or reorders set_config (open)

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** `set_config` in a subquery's column that nothing reads has no effect. `current_setting` returns the old value after a `set_config` of the same statement.

**Cause.** Unread columns are removed although they are volatile. `ConstantFolder` evaluates `current_setting`, which is stable, before the query starts.

**Failed attempt.** `current_setting` was marked volatile in a projection that calls `set_config`, before the folding. It still returned the old value, for a reason that was not found, so the change was undone. No fix was tried for unread columns, since it would need a new rewrite of all volatile subqueries.

**Tests.** `SideEffectKnownIssuesTest.evaluatesUnreadSetConfig` and `readsSettingAfterSetConfigOfSameStatement` are expected to fail.
