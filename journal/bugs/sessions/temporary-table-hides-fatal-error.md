# A session with a temporary table ended with 40003

**Found by** the developer, in a check of shutdowns with TLS.

**Symptoms.** An idle client that had a temporary table got 40003 instead of 57P01 at a shutdown, although it had sent no commit.

**Cause.** The session is closed before its fatal error is sent, and the drop of its temporary schema counted as an unacknowledged commit.

**Fix.** That drop no longer counts.

**Cost.** None.

**Test.** `SessionObjectTest.dropOfTemporaryTablesAtCloseIsNoUnknownOutcome`.
