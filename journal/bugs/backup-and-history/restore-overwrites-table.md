# RESTORE TABLE overwrote a recreated table, broke its views, or gave its rows to another role

Found by model-run testers of operations and of access control.

After `DROP TABLE orders` and a new `orders` with one more column, a restore discarded that column, and a view on it returned NULL. If another role
had created `salaries (id int)`, the superuser's restore gave that role, and its grantees, all columns and rows of the dropped table. A restore could also remove a
primary key that a view's `GROUP BY` needed.

Cause: `CloneBinder` took any table that agreed on the shared column ids for a recreation, and kept its id and so its access list. It looked for views
under the dropped table's id, and did not consider keys.

Fix: a recreation has the same owner and the same columns, and anything else is 42P07. Views are checked under the current id, for columns, collations
and the key. A dropped table returns without grants, as the manual said: neither those of the recreated table nor default privileges apply.

Rejected: refusing every recreated table. The manual supports a restore after `DROP` and `CREATE` with the same columns.

Cost: after such a restore, the owner grants again.

Test: `RestoreTargetTest`.
