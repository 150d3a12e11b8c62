# A 40003 stayed `unknown` although its node had storage

**Found by** a model-run tester of histories.

**Symptom.** After a partition between writer and owner that outlasted the log, no node knew the outcome.

**Cause.** The log was searched only once the owner had answered an abort, and `unknown` was then stored as final. A lookup stored nothing.

**Fix.** The node searches the log as it grows and remembers how far, and asks a watcher of the owner to abort the attempt. Lookups store their outcome, and `unknown` is never stored.

**Cost.** One write for each decided lookup.

**Tests.** `OutcomeLookupTest`.
