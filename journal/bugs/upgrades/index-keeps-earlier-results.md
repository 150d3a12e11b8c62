# An index keeps the results of an earlier evaluator

**Found by** a model-run tester of the operator's tools.

**Symptom.** After an upgrade from 13aa3cd3, `SELECT` and `DELETE` missed rows of a partial index with `@?`, and a partial unique index accepted a duplicate.

**Cause.** The results of JSON paths had changed, but nothing recorded which release had computed an index's entries.

**Fix.** The content of an index has the lowest evaluator version of its writers, and searches ignore content whose version is too low. A release that lacks the field lowers it by writing entries or a checkpoint. Below cluster format version 6, new nodes write no entries of such an index, so old nodes and a rollback see only their own; after it, maintenance clears and rebuilds the index.

A review of the changes since 13aa3cd3 found three kinds of expression for `EvaluatorVersions`: JSON paths, rounding of an unconstrained numeric, and casts to `cidr`. Summaries and rollups are only in the heap, and an index that calls a user's function or names a domain is not stored.

**Rejected.** Another layout id: an owner rejects the edits of layouts that it does not know, and a checkpoint without the old runs lets garbage collection delete what old nodes read.

**Cost.** Until the rebuild, queries and unique checks scan instead of using such an index. Duplicates that were accepted earlier stay.

**Test.** `OutdatedIndexTest`.
