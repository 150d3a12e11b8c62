# A cancelled or repeated `setval` made a serial repeat values

**Found by** a model-run tester of failover, and for the repeated request by a model-run reviewer of the other testers' finds.

**Symptom.** After a `setval` that ended with 57014, two nodes yielded the same values. On S3, a repeated request applied one `setval` twice.

**Cause.** The reset was stored, but the cancellable read of the topology before the notifications threw, so no other node discarded its block. A crash at that point had the same effect.
A repeated update recognised its own write only by an id that any reservation replaces.

**Fix.** `Generators.setState` cannot be cancelled, notifies the nodes even after a failed write, and reports each failure as 40003. After each change of the topology, such as an eviction, a node compares its block with
the stored reset. A repeated update stops at a stored reset whose number is not below its own: that is either its own, or a later one that replaces it. No format changes.

**Cost.** One read for each sequence in use on a node, after each change of the topology. `statement_timeout` does not interrupt `setval`.

**Test.** `SequenceResetTest`.
