# A superuser's REFRESH ran the owner's code as the superuser

**Found by** a model-run tester of access control, and a model-run review of the design.

**Symptom.** After a superuser's `REFRESH`, an ordinary role's materialized view held the password of a subscription and other users' statements. Its functions also reset sequences and ended sessions.

**Cause.** Only the tables were checked for the owner. A list of forbidden functions stood in for the rest; it lacked the system views, and was skipped for a view without tables.

**Fix.** `StatementContext`, the only route from an expression to the session, has a variant with the owner's `SessionAccess`. System views and all functions use it. Settings and `lastval` are
a copy that ends with the statement (`IsolatedSession`), in which the role cannot change. The list is deleted, so another role can now refresh a view that uses `current_user`.

**Cost.** None measured. As in PostgreSQL, `set_config` in a refresh no longer outlasts it.

**Test.** `OwnerRightsTest` compares a superuser's refresh with the owner's, for each kind of function and system view.
