# A pipelined INSERT used an earlier statement's cast

**Found by** a model-run tester of recurring queries.

**Symptom.** After `'2026-03-01'::date`, the next statement's `'2026-03-01 14:30+02'::timestamptz` was stored as midnight.

**Cause.** A batch passes all statements through one `ListedColumnBuilder`, which cached its converter by the number of the cast. That number is an index into one statement's casts.

**Fix.** The cache also compares the statement.

**Cost.** None.

**Test.** `RecurringStatementTest` compares seeded pipelines with the same statements alone.
