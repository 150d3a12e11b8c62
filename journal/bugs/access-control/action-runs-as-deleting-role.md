# A foreign key's action ran the child's default as the deleting role

**Found by** a model-run tester of access control.

**Symptom.** With `ON DELETE SET DEFAULT`, a superuser's `DELETE` ran the owner's `setval` on another role's sequence. `DEFAULT current_user` stored the deleting role, and `nextval` was 42501 for it.

**Cause.** Actions ran in the context of the user's statement.

**Fix.** An action whose plan is not immutable gets the context of the child's owner, as a refresh does.

**Cost.** The `nextval` of an action no longer sets the session's `currval`.

**Test.** `OwnerRightsTest` compares the actions of three roles, for each kind of function in a default and in a check.
