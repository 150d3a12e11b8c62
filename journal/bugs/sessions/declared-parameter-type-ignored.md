# A parameter that is declared as an enum or domain is untyped

**Found by** a model-run tester of clients.

**Symptom.** Two enum parameters compared as text, and a binary value of a domain was read as another type.

**Cause.** `QueryHandler` replaced each OID of a user-defined type by the unknown type.

**Fix.** `DeclaredParameters` resolves the OID in the catalog of the binding. Labels and the constraints of a domain are tested.

**Cost.** An `UPDATE ... FROM (VALUES ...)` with such enum parameters shares no plan with others.

**Test.** `EnumTypeTest.parameterHasItsDeclaredType`.
