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

**Test.** `SequenceRerunTest`.
