# A storage node without its blobs reported `up`

**Found by** a model-run tester of storage.

**Symptom.** Two nodes restarted in turn with an empty `blobs/` and were `up`. Replacing the third disk then lost the table.

**Cause.** `up` depended only on the rows of pending blobs. A read did not report a missing file, and the first scrubbing pass came 30 minutes after a start. A corrupt file had the same effect. A replica that had once been restored stayed so, even if it could not fetch a blob.

**Fix.** `DiskVerifier` reads every record and blob after each start, while the node already votes. A failed read of a referenced blob is reported too. The node is `up` only when that pass has ended and no blob is known to be missing. Checking only existence and size was rejected: a flipped bit loses the table by the same steps.

**Failed attempt.** The first fix read only the blobs that records named at the start. A second model-run tester showed that a node which had discarded its records then trusted its corrupt files. A record that names a file from before the start now makes it pending until it is read.

**Cost.** The time to `up` now includes one read of the disk; the time to vote does not.

**Tests.** `DiskDamageTest.holdsMissingAndCorruptBlobsAgainWhenUp` and `repairsMissingBlobsThatAReadMeets`. The simulation removes blobs.
