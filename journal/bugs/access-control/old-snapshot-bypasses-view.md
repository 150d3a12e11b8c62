# An old snapshot exposed what a view had hidden before the grant

Found by a model-run tester of access control. A role without grants opened a transaction. The owner masked a column in an inner view, or dropped
one under `to_jsonb(t)`, and then granted the outer view. The transaction read the original value.

Cause: current grants apply to the snapshot's definitions. Only a change of the granted view itself gave 40001.

Fix: if any relation below a view has changed since the snapshot, the read must also have been allowed at the snapshot; otherwise it gets 40001. The
same hole existed for a later `USAGE` on the schema, and for a later membership. Memberships are not part of a snapshot, so the session keeps those that it had when it
took the snapshot.

A first version never counted a membership for the first snapshot after it, because that snapshot may be the older of the two. That gave a needless 40001. It now
confirms the catalog instead.

Cost: one confirmation of the log's head for each session after its role gains a membership.

Test: `PrivilegeCoverageTest.grantAfterSnapshotDoesNotExposeOldDefinitions`.
