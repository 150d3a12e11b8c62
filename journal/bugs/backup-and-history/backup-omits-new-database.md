# A backup held neither a database nor its replacement

**Found by** a model-run tester of the operator's tools.

**Symptoms.** Roles changed during each pass of a backup, and a job created `sales_new` and dropped `sales_old` during the last. The backup had neither, but it had the new one's access list.

**Cause.** The [final cut](backup-fails-beside-role-changes.md) read only the databases of the last pass, and those dropped after it were removed too.

**Fix.** The backup holds exactly the databases that were live at the cut.

**Cost.** A new database lengthens the pause that a cut needs by the search of its log.

**Test.** `BackupTest.holdsADatabaseThatIsReplacedAfterEachSnapshot`.
