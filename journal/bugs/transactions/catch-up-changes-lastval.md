# A catch-up changed `lastval` and `currval`

**Found by** a model-run tester of the core. The `setval` and skipped-call cases came from reading the code for the fix.

**Symptom.** After an upsert with a serial default, an insert of an order and a conflict on the upsert, `lastval()` was a value of the
upsert's sequence. A line was stored under another order, without an error.

**Cause.** `CurrentValues` recorded calls in the order in which they ran. A catch-up ran the upsert again, but not the later insert.
Related mistakes:

- A discarded run left its values, which the next run of the same statement could read.
- A catch-up repeated the `setval` of a write, and so set the sequence back behind later `nextval` calls.
- A catch-up took values from a sequence that a later statement had moved with `setval`.
- A `currval` that only the catch-up reached read a later statement's value, and disabled the log while it was being iterated.

**Fix.** `CurrentValues` keeps the changes of each statement that may run again separately, and applies them in statement order. A complete run
first discards its statement's changes, except those of the source rows that it reuses. The last three cases are 40001.

**Cost.** A write that calls `setval` runs once, on a confirmed head, and does not catch up. Each logged statement that takes a value keeps a small map.

**Discarded rows.** A model-run tester of transactions found that `lastval` stayed the id of a row that a recomputation had discarded. If the row count falls, and at most
one row remains or the source is ordered, the statement now runs again whole. The client cannot have seen its values, because a sent row count must repeat.
This applies to writes of up to 10,000 rows until one run is slow, so it costs at most one slow run.

A `MERGE` that updates a row which it first inserted keeps its row count. So if only its inserts take values, the rule counts those: its rows minus the row versions that it deletes.

**Still open.** Other writes. A complete run changes all ids, so a block that has read one would get 40001,
as in the [failed attempt for large writes](catch-up-reorders-serial-values.md). The values cannot be corrected without a run, because the rows do not record which call produced them.

**Test.** `SequenceRerunTest` and `SequenceKnownIssuesTest.lastvalIsThatOfAStoredRowAfterACatchUpTurnsAnInsertIntoAnUpdate`.
