# A cidr cannot be compared with a host address

**Found by** a model-run tester of clients.

**Symptom.** `network = '10.1.2.3/8'` is 22P02 for a `cidr` column.

**Cause.** The literal is parsed as `cidr`. PostgreSQL has only the operators of `inet`.

**Fix.** None yet. No change was tried.

**Test.** `comparesCidrWithHostAddress` in `SchemaKnownIssuesTest`, expected to fail.
