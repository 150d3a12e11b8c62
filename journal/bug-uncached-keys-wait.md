# Writes waited for minutes for uncached key indexes

**Found by** a model's benchmark runs with uuid keys.

**Symptoms.** With key indexes far larger than the cache, ingest had a p99 of 55 to 102 s, and got no 53000.

**Cause.** No admission control saw these reads. Their sessions are parked, so they do not wait for a core, and they have not reached the commit queue.

**Fix.** `ReadAdmission` estimates the delay of key searches that miss the cache from their number and the rate at which they end, and refuses new ones during an overload.
A write statement that has been admitted once continues.

**Cost.** A cold node can now refuse key lookups and writes if over 16 of them have each taken over 1 s for 2 s.

**Test.** `UncachedKeyOverloadTest`.
