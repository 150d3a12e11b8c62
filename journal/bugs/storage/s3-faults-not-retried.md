# On S3, a stalled upload hung, and single faults were not retried

**Found by** model-run testers of storage and of stress.

**Symptoms.** An INSERT whose upload stalled had no answer after 100 s. One 503 during the start-up probe ended the process. One truncated listing or multipart response failed its caller.

**Causes.** The socket timeout covers only reads. A retried loser of the probe's race cannot know its outcome, which the probe did not expect. The SDK reports a truncated XML body as a parse error, and does not retry it.

**Fix.** `UploadWatchdog` runs an upload on a virtual thread, and interrupts and repeats it when its body makes no progress for 5 s. A timeout for the whole request was rejected, because it would fail slow links. Conditional writes over 16 MiB, which had no limit, get one by their size. A statement's wait for its data files now ends when it is cancelled or times out (`StalledUploadTest`). The probe repeats its race with a new key, and the SDK's retry strategy includes parse errors.

**Cost.** One virtual thread for each unconditional upload.

**Tests.** `S3ObjectStoreTest.repeatsUploadWhoseConnectionStalls`, `probesAgainAfterARacingWriteWithUnknownOutcome` and `repeatsRequestWhoseXmlResponseIsTruncated`.
