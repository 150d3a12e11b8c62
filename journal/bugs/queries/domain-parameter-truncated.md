# A parameter that is cast to a domain is truncated

**Found by** a model-run tester of clients.

**Symptom.** With a domain `code` over `varchar(4)`, `$1::code` stored the first 4 characters of a longer value. PostgreSQL raises 22001.

**Cause.** `ExpressionBinder` bound an explicit cast to the base type. In PostgreSQL, the parameter has the domain as its type.

**Fix.** Such a parameter gets an assignment cast.

**Cost.** A parameter that the client declares as the base type also gets 22001, where PostgreSQL truncates it. A statement that is bound again has declared types only, so the binder cannot tell the two apart.

**Test.** `UserObjectSemanticsTest.parameterCastToDomainIsNotTruncated`.
