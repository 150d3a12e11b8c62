# A shared plan changed a ROLLUP and accepted an unknown label

**Found by** a model-run tester of recurring queries.

**Symptom.** From its second run, a grouping key with a literal in a subquery was not NULL in subtotals. `SET state = 'clsoed'` was no error if no row matched.

**Cause.** The two copies of the literal became different parameters, so the select item no longer equalled its key. The check of a label on a parameter ran only for rows.

**Fix.** Nothing is extracted from a statement with grouping sets; elsewhere such a mismatch is an error, after which the statement gets its own plan. One parameter for equal literals would not do, because
their types can differ. A statement also gets its own plan if any call on only its literals fails.

**Cost.** Statements with grouping sets share a plan only if their texts are equal.

**Test.** `RecurringStatementTest`.
