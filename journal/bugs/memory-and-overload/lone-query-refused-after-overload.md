# A lone query was refused after an overload

**Found by** CI, in `OverloadTest`. A model-run review of the code found the cause.

**Symptom.** 500 clients ended their load and disconnected. The next query of another connection got 53000.

**Cause.** A closing connection waits for a core like a new request, and an overload lasts for 2 s after its last long delay. Behind hundreds of closing connections, the query either waited for over 100 ms, or was
refused on arrival, because their number and delay looked like a backlog.

**Fix.** A refusal shortens only the wait of later requests, so a request is admitted if at most 64 wait behind it. Only requests that reach admission set the delay for refusals on arrival, and the end of a session
resets it. A request that was marked on arrival is checked again when it runs.

**Cost.** The last 64 requests of a backlog are answered late instead of being refused. While connections close all the time, more refusals come after the wait than on arrival.

**Test.** `SessionSchedulerTest.admitsALoneRequestBehindTheClosingSessionsOfAnOverload`. `OverloadTest` is unchanged.
