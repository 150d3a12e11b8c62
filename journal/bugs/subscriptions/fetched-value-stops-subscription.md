# The read of a large value stopped a subscription for good

**Found by** a model-run tester of connectors.

**Symptom:** After a row with a large value had entered a row filter, each retry failed in the same way:
with 23514 for a row that the publisher never had, with 42703 if the publisher had dropped or renamed a column since, and with 42501 if its role had only column privileges.

**Cause:** Wharf inserted the current large value with the change's other columns, and corrected the row at its next change. The read used the change's column names, and `xmin`.

**Fix:** In the retry after an error, and in a copy, each statement on a row with fetched values has a savepoint. A row that violates a constraint is left out until its next change, and the error is reported only if none replaces it before the commit.
Holding all such rows back until the commit was rejected, because their heap would have no bound.

`PublisherColumns` finds a column whose name is gone by its position, [if that is certain](large-value-of-another-column.md). A renamed one is read, a dropped one is NULL, and an ambiguous one gives the error for an absent value.
Without the table privilege, the read omits `xmin`, and the commit waits for the snapshot's position.

**Cost:** One more catalog query for each value. A violation repeats the uncommitted transactions once, with one statement for each change of such a row.

**Test:** `SubscriptionIntegrityTest.checksNoRowThatCombinesALaterLargeValueWithEarlierColumns`, `checksNoUpdateOfARowWithALaterLargeValue`, `stopsAtALargeValueThatViolatesALocalCheck`,
`appliesARowThatEntersTheRowFilterBeforeAColumnChanges`, `stopsIfALargeColumnMayHaveBeenRenamedOrDropped` and `readsALargeValueWithColumnPrivileges`.
