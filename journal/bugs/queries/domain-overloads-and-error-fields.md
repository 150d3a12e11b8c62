# Overloads on a domain are ambiguous, and its errors lack the constraint name

**Found by** a model-run tester of clients.

**Symptom.** With overloads on a domain and on its base type, each call is 42725. A violation of a domain has the name of its constraint only in the message.

**Cause.** Expressions have no domain, so `FunctionCalls.MATCH_ORDER` compares base types. `UserTypes.createBranch` passes only a message to the executors.

**Fix.** Arguments have the domain that `DerivedDomains` gives them. As in PostgreSQL, a parameter of a domain wins only in an exact match.
The violation functions take the names of the schema, the table or domain, and the constraint. A table's `CHECK` and a partition's bounds lacked those fields too.

**Cost.** The messages between compute nodes have a new version, so during a rolling upgrade a query is divided only among nodes of one release.

**Test.** `domain_types.sql` and `fieldsOfViolationsMatchPostgres` of `DifferentialTest`.
