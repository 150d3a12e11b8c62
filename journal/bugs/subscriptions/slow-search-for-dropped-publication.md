# The search for a dropped publication stalls a subscription

**Found by** a model-run tester of subscriptions, as a stall of over 80 s under random switches on PostgreSQL 17.

**Symptom:** Before PostgreSQL 18, a publication is set with `refresh = false`, replaced in the same way and dropped, all before the stream has passed the first switch. The subscription then takes several streams for each transaction of the backlog, and `last_error` is NULL. No row is lost.
The tester's load stalled again at such a sequence, and had not caught up 40 s after its end.

**Cause:** Neither switch has a position, and no catalog tells when the publication existed. A stream fails at its first transaction without it, so `PublicationProbe.skipFailures` must try each transaction up to the end of the log.

**Attempt:** The search now locates a commit to 32 bytes instead of one, since no commit record is shorter. That reduced the failed streams for 40 transactions from 364 to 164, but their number still grows with the backlog.
Sampling the backlog, or ending the search once the publication has existed, was rejected: both skip changes of a publication that was created twice. `test_decoding` does not show which transactions change the catalog.

**Still open.** A `SET PUBLICATION` with a refresh bounds the search, and dropping the publication after the subscription has caught up avoids it.

**Test:** `Postgres17SubscriptionTest.opensNoStreamForEachTransactionAfterAnAddedPublicationIsDropped` is expected to fail.
