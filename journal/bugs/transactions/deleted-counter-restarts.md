# A deleted counter started again, and `verify` missed it and a deleted checkpoint

**Found by** a model-run tester of operations, as a lead.

**Symptom.** After a counter's object was deleted from the bucket, serial values repeated. `verify` reported no problem, also without the oldest checkpoint.

**Cause.** An absent counter meant an unused one. A floor without a checkpoint was accepted, because the first release could leave one.

**Fix.** A second object, under another prefix, holds a bound above all reserved values. A missing counter continues from it, and `verify` reports it. The collector
adds the bounds of earlier releases' counters, and backups copy them. A list of counters in the log's root was rejected: each head confirmation reads the root,
and the list would grow with every temporary table. The first release recorded no commit times, so `verify` accepts a floor without a checkpoint only if the next
checkpoint has no time. It also checks the checkpoints that the history retention has chosen as later floors.

**Cost.** Three more requests at a counter's first use, and two for about every 16th block.

**Tests.** `StorageVerifierTest`.
