# Overloads on a domain are ambiguous, and its errors lack the constraint name

**Found by** a model-run tester of clients.

**Symptom.** With overloads on a domain and on its base type, each call is 42725. A violation of a domain has the name of its constraint only in the message.

**Cause.** Expressions have no domain, so `FunctionCalls.MATCH_ORDER` compares base types. `UserTypes.createBranch` passes only a message to the executors.

**Fix.** None yet. Preferring the base type would silently call the wrong function for a column of the domain.

**Test.** `resolvesOverloadsOnDomainAndBaseType`, `domainViolationHasConstraintName` in `SchemaKnownIssuesTest`, expected to fail.
