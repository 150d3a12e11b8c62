# Four conflicts had a wrong count or a wrong 40001

**Found by** a model-run tester of transactions.

**Symptoms.** A MERGE that deleted and inserted one key reported `MERGE 5` for four changes. Two blocks that updated one row by key both committed if
one had selected it `FOR UPDATE` with others. A block got 40001 after 110 inserts that returned serial values, or after it had created a serial column
while unrelated DDL committed.

**Cause.** A recomputation assumed one change for each key. The test of a block's rows covered only committed ones. Source rows were released after 64
writes. Each binding drew new ids.

**Fix.** A MERGE whose further join conditions let it delete and insert one key runs again whole. The test includes the committed rows behind staged
ones. Source rows with generated values are kept. `GeneratedIds` gives each binding of one execution the same ids.

**Cost.** Such a MERGE can get 40001 beside ingest of its keys.

**Test.** `ConflictOutcomeTest`.
