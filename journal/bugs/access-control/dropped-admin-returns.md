# A dropped `admin` returned at a restart

**Found by** a model-run tester of operations.

**Symptom.** After `DROP ROLE admin` and a restart, `admin` logged in as a superuser with its first password.

**Cause.** A node with `--admin-password-file` took the absence of that role for a new cluster.

**Fix.** A cluster is new only if it has no role at all. The conditional update that adds the role checks that again, so a paused node cannot add it later.

**Cost.** None.

**Test.** `ClusterInitializationTest.aDroppedAdministratorStaysDroppedAfterARestart`.
