# A load trusted tables that another role had prepared

**Found by** a model-run review of the design.

**Symptom.** A role with only `CREATE` on the schema created `<target>_rejected_rows` and `<target>_loaded_files`. It read the rejected rows of a superuser's load, had its column default run as the superuser, and made the load skip files.

**Cause.** `AuxiliaryTable` checked only the columns and the key of a table whose name it had derived.

**Fix.** `DefaultTableOwners` checks the owner at every binding on such a table, also in a catch-up. It accepts the current role and an owner of the target. Requiring only those would end
loads that two roles share, so it also accepts a role that could run the load itself, and then runs the table's expressions as that role.

**Cost.** A load is 42501 if the owner of such a table has lost `INSERT` on the target or the location.

**Test.** `BucketCopyTest.loadUsesDefaultTablesOnlyOfRolesThatMayLoad`.
