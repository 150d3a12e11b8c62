# JSON paths selected other items than in PostgreSQL

**Found by** model-run testers of ad-hoc queries and of clients.

**Symptom.** `doc @? '$.w[*].double()'` was NULL if a later item was no number, so a filter lost the row. After `strict $.**`, a negated filter selected nothing. An array was unwrapped as a subscript and after `starts with`.
`"^a\.b"`, `.5` and `$1` were refused.

**Cause.** A test of existence evaluated all items. Whether structural errors are ignored was decided from the syntax, which ends at `@`. Strings and numbers had the syntax of JSON.

**Fix.** In lax mode, a test of existence ends at its first item. The evaluators of one path share a count of the active `.**` accessors. `JsonPathTokens` has PostgreSQL's strings, numbers, names and comments.

**Cost.** None.

**Test.** The last sections of `json_paths.sql` in `DifferentialTest`.
