# A new grant revealed earlier versions

**Symptom.** After `UPDATE people SET ssn = '***'` and `GRANT SELECT`, the grantee read the original values with `AS OF`, for up to 30 days.

**Cause.** Only current rights were checked.

| Option | Outcome |
|---|---|
| Store a version with each grant | Not needed: each version's catalog already has its grants and policies. Checking them also covers column grants, schema `USAGE`, and grants of earlier releases |
| Apply both the past and the current policies | A past policy may name objects that are gone. Instead, the read is 42501 unless the current conditions imply the past ones by their text |
| Store each database's version with a membership | `GRANT` would have to read all databases |
| Store a membership's time | Chosen. It needs cluster format version 7 |

A membership that is granted in a transaction gets its time after the commit. With the time of the statement, the query string `GRANT ...; UPDATE ...` would reveal the last version before the update.

The first check compared only the policies and their functions. A policy with `pg_has_role`, a replaced view, or a new policy of its lookup table still revealed earlier versions. The binder now lists the relations that policies read, and such a change is 42501 too.

**Remaining.** See [the privileges of past versions](../../../docs/concepts/history.md#privileges). A new owner reads all versions, because it may restore them.

**Test.** `PastVersionAccessTest`.
