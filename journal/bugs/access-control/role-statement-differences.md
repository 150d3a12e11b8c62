# Small differences in role statements and views

Found by a model-run tester of SQL. `RoleStatementTest` shows each. The fixes have no cost.

| Symptom | Cause | Fix |
|---|---|---|
| `PASSWORD 'md5...'` made the hash itself the password | Only SCRAM verifiers were recognized | 0A000 |
| A password of one soft hyphen gave XX000, and ended a console request | SASLprep leaves nothing, for which the library throws | 22023, or a failed login |
| `ALTER ROLE CURRENT_USER` was 42601 | The parser expected a name | It is accepted |
| `GRANT REFERENCES`, `TRIGGER` and `MAINTAIN` were 0LP01 | They were unknown names | 0A000 |
| A view with `has_table_privilege('t', ...)` needed `SELECT` on `t` | Each dependency counted as a read | The binder lists the relations that each view reads |
