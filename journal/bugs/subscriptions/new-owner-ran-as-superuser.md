# The table of a new role was written as a superuser

**Found by** an intermittent failure of `SubscriptionIntegrityTest.writesAsTheCurrentOwnerOfTheTable`, before the release.

**Symptom:** If a subscribed table went to a role that another node had just created, its defaults and checks ran as a superuser until the subscription reconnected.

**Cause:** `LocalSession` cached the owner's name from `pg_class`, whose roles may be 4 s old, and which shows a superuser for an unknown owner.

**Fix:** It looks the owner's id up in the current roles.

**Cost:** One read of the catalog for each owner and connection.

**Test:** `SubscriptionIntegrityTest.writesAsTheCurrentOwnerOfTheTable`, which now creates the role just before the transfer.
