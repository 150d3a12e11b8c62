# A dump changes or loses definitions

**Found by** a model-run tester of the operator's tools.

**Symptom.** After a restore, calls chose a later overload, a serial column needed a privilege, partitions lacked constraints and serial defaults, and some domains, views and all subscriptions were missing.

**Cause.** The catalogs printed stored texts without what their ids had fixed, and lacked rows that `pg_dump` reads.

**Fix.** `ObjectCalls` casts the arguments of overloaded functions, and keeps the default aliases of renamed objects. Each text names its sequences. A serial's sequence lists `USAGE` for the roles that may insert. Truncated constraint names of partitions get a hash. A domain's check may precede the functions that its functions call. `subsynccommit` is `off`.

**Cost.** None.

**Test.** `DumpTest`.
