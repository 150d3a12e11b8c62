# DROP DATABASE discarded an acknowledged change of roles

**Found by** a model-run tester of the engine, in about one of 70 races.

**Symptoms.** `REVOKE readers FROM member; INSERT ...` succeeded while its database was being dropped, and the member kept its role.

**Cause.** Another node discarded the pending policy of the dropped database. The session took the absence of the pending policy for its application.

**Fix.** The policy records each applied decision. If the session finds neither its own nor its database, it commits its changes of roles directly. An error is then 40003.
If its node fails first, the string is unacknowledged, and neither half remains. The policy lists only its last 64 changes, so a session that was paused for more of them applied its own twice,
as a model's reading of the code showed. It now gets 40003.

**Cost.** None.

**Test.** `DatabaseSettingFaultTest.committedRoleChangeSurvivesTheDropOfItsDatabase` and `pausedNodeDoesNotRepeatRoleChangeAfterManyOthersAndDrop`.
