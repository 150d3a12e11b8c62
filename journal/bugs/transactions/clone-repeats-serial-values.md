# A clone repeated serial values after a catch-up

**Found by** a model-run tester of transactions.

**Symptoms.** A role that could only read `orders` cloned it, inserted into the clone and lost a conflict on another table. The committed clone had the ids 1, 33, 33, 34, 34.

**Cause.** Such a clone gets its own generator, which starts above the source's counter. The catch-up cloned the newer rows and moved that start. Later statements were bound again only if
the committed definitions had changed, so the `INSERT` kept its values.

**Fix.** Once a statement's DDL differs from that of its last run, all later statements are bound again. No other fix was tried.

**Cost.** The `INSERT` runs again and gets new values, or 40001 if the client has seen the old ones.

**Test.** `ConcurrentGrantTest.insertIntoCloneFollowsItsNewGenerator`.
