# A reader could exhaust another table's serial column

Found by a model-run tester of access control. With only `SELECT`, a role made a temporary `CLONE` or `LIKE ... INCLUDING DEFAULTS`, filled it, and
the owner's inserts got 2200H from then on.

Cause: a copy shares the source's counter, and no privilege guards a counter.

Fix: a role that may not insert into the source gets a new counter, which starts above everything that the source has reserved. Its id is derived from the new
table's, so a statement that runs again after a conflict keeps it.

Rejected: PostgreSQL's rule, a privilege check at each insert. Tables that share a counter are equals, so nothing says whose privileges would apply.

Cost: one storage read for each such column at creation. The two tables can later generate the same values. Copies from earlier versions still share their counters.

Test: `PrivilegeCoverageTest.copyOfReaderHasItsOwnGenerator`.
