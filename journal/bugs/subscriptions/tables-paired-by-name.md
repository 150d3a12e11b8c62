# A subscription trusted the names of its tables

**Found by** a model-run tester of connectors, and a model-run review of the testers' finds.

**Symptom:** A recreated, renamed or swapped table lacked or repeated rows. A role that created a table of a subscribed name received its rows.

**Cause:** Only the name and the copy's position were kept.

**Fix:** `TableMapping` pairs the publisher's OID with the local id, and compares the names on both sides every 5 to 10 s. `REFRESH` copies a replaced table again, and refuses one that has rows. The ids are stored as options, which earlier releases preserve. The owner adds them to existing definitions.

**Cost:** A second connection to the publisher. Replacing a table needs `REFRESH`.

**Test:** `SubscriptionIntegrityTest.followsRenamesAndCopiesReplacedTablesAgain`, `reportsAReplacedTableThatGetsNoChange`, `writesOnlyToTheSubscribedTable` and `upgradesTheStateOfAnEarlierRelease`.
