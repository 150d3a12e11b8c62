# A partition that was split off the default partition had its rows twice

**Found by** a model-run tester of connectors.

**Symptom:** The publisher moved rows from its default partition into a new partition, which Wharf had before it applied that move. After `REFRESH PUBLICATION`, each moved row was there twice, without an error. With a primary key, the copy failed with 23505.

**Cause:** A new partition in Wharf takes over the matching rows of the default partition, so their deletes from the default partition found no row. The refresh then copied the partition without checking that it was empty.

**Fix:** A refresh that would copy a partition with rows fails with 55000 if the subscription has the default partition of that table. Deleting those rows automatically was rejected, because they can be local ones or another subscription's.

**Cost:** Such a partition cannot have rows from another source when its copy is requested.

**Second fix:** If the partitions are published separately, the rows that a new partition in Wharf had taken over got no update or delete from the publisher's default partition, without an error.
If the default partition lacks a changed row, `TableChanges` now looks for it in the partitions that the subscription does not have, and stops with 55000 if one has it.
That costs one more lookup for each batch, only beside such partitions. The usual split stops too if Wharf's partition came first, until the operator empties it, as the refresh already required.
Two other fixes were considered, and neither was built. Applying those changes to the whole partitioned table could delete local rows, another subscription's, or rows that a copy of the new partition has just restored.
Refusing the partition would also refuse it after the publisher has moved its rows, unless Wharf asked the publisher during the DDL.

**Test:** `SubscriptionIntegrityTest.copiesNoPartitionThatHasRowsOfTheDefaultPartition` and `stopsAtAChangeOfARowThatANewPartitionHasTakenOver`.
