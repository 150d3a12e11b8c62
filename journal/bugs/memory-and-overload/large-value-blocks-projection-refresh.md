# One large value stops the refreshes of a projection

**Found by** a model-run tester, on a local cluster with heaps of 1.5 GB.

**Symptoms.** A projection had the measure `sum(cardinality(string_to_array(body, ' ')))`. An insert of one text of 1.8 MB committed. `count(*)` of the table then got 53200, and each refresh
failed with it. At the limit of unflushed rows, the writes of all tables got 53000. Deleting the row did not help, because the delete is pending too. `REINDEX` then did.
With `sum(length(body))`, an insert of 12.8 MB was not applied, and got 40003.

**Cause.** One value of an expression may take a 256th of the heap. `ProjectionLayout` does not store that error as a failed entry, because another node might compute the value, and the
entry of the row's delete would not cancel. A writer does not evaluate its inline rows, so only queries and refreshes meet the error. The 40003 arises because the writer derives the delta inside its commit, in which 53200 counts as undecided.

**Fix.** A refresh that has failed with 53200 for 2 minutes, or for 5 s while the pending rows endanger writes, discards the projection's content. The delay keeps a short lack of memory from costing a rebuild.
A build that keeps failing starts again from a later version every 2 minutes, so it ends once the row is deleted. A query that cannot compute the pending entries scans. A bulk write still fails.

| Option | Drawback |
|---|---|
| The writer evaluates its inline rows | It costs every commit, and a node with a smaller heap still fails |
| A fixed limit on values, above which the entry is a failed one | The size estimates of all functions become part of the stored format |
| The refresh leaves the row in the pending list | Time floors and builds depend on the order of that list, and many such rows still fill it |
| **A refresh that keeps failing discards the projection's content** | Chosen. Queries scan while the row exists |
