# A batch or a shared commit skipped foreign key actions and checks

**Found by** a model-run tester of schema objects, and a model-run design review.

**Symptom.** A batch deleted a parent and inserted its key again, and the children survived. A child without a parent was accepted if a later execution, or another session in the same commit, removed it.

**Cause.** Actions and checks ran once for all rounds of a batch, and a shared commit claimed its net difference.

**Fix.** They run after each round, and [the keys of each step](reused-parent-key.md) are claimed. A batch of deletes whose actions reach one table on two paths runs one by one.

**Cost.** Such a batch is slower.

**Test.** `TransientKeyTest.batchEqualsItsExecutionsOneByOne` and `writesOnALaggingNodeEqualASerialRun`.
