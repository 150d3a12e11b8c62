# A replaced function of a policy applies late on its own node

**Found by** an intermittent failure of `HiddenValueTest.oldSnapshotCannotUseTheReplacedFunctionOfAPolicy` on a busy machine.

**Symptom.** Just after `CREATE OR REPLACE FUNCTION` had restricted a policy, an open transaction on the same node could still read the rows of the old definition, instead of getting 40001.

**Cause.** A node that does not own the database acknowledges a commit before it has applied it. Only a change of grants waited for that.

**Fix.** `Transaction.commitWorkspace` waits after every commit that changes the catalog.

**Cost.** A schema change waits until its node has applied it, as the session's next statement did anyway.

**Test.** `HiddenValueTest.replacedFunctionOfAPolicyAppliesAtOnceOnItsOwnNode` disables pushes, and fails without the fix.
