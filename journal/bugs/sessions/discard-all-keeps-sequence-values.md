# `DISCARD ALL` kept `lastval` and `currval`

**Found by** a model-run tester of clients.

**Symptom.** The next user of a pooled connection got the previous user's values instead of 55000.

**Cause.** The statement did not clear `CurrentValues`.

**Fix.** It does.

**Cost.** None.

**Test.** `SessionObjectTest.discardAllForgetsTheValuesOfSequences`.
