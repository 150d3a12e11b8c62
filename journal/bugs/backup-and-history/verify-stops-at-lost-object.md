# `verify` stopped at the first lost object

**Found by** a model-run tester of the operator's tools.

**Symptoms.** After `--accept-data-loss`, `wharf verify` named one lost file, reported an outage of storage, and checked nothing else.

**Cause.** The store never takes an unreadable blob for an absent one, and reports it like an outage.

**Fix.** If the catalog is still readable, the object is listed as a problem, and the check continues. Queries that need it still get 57P03, since a copy could return with its disk.

**Cost.** Each lost object takes a request's whole timeout.

**Test.** `StorageVerifierTest.reportsUnreadableObjectsOfEachDatabase`.
