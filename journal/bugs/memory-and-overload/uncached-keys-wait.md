# Writes waited for minutes for uncached key indexes

**Found by** a model's benchmark runs with uuid keys.

**Symptoms.** With key indexes far larger than the cache, ingest had a p99 of 55 to 102 s, and got no 53000.

**Cause.** No admission control saw these reads. Their sessions are parked, so they do not wait for a core, and they have not reached the commit queue.

**Fix.** `ReadAdmission` estimates the delay of key searches and row lookups that miss the cache from their number and the rate at which they end, and refuses new ones during an overload.
A write statement that has been admitted once continues. Waits for column loads have an admission of their own.

With a cache of 5 MB and 120 writers of 300 uuid keys, the median insert then took 0.7 s and the median update 3.3 s, and refusals took under 0.4 s. The first burst is
admitted whole, and its updates took up to 35 s. Another group's commits took at most 0.5 s. The machine had a load average of up to 127.

**Failed attempts.** With only key searches admitted, updates waited for rows instead, for up to 18 s. With separate admissions for keys and rows, updates were refused
after 25 s of work.

These runs also showed that [a new node could stay overloaded](new-node-stays-overloaded.md).

**Cost.** A cold node can now refuse key lookups and writes if over 16 of them have each taken over 1 s for 2 s.

**Test.** `UncachedKeyOverloadTest`, `ColdColumnOverloadTest`.
