# Row security

## Problem

Dashboards for customers need each tenant to see only its rows. Plans, summaries and indexes are shared among sessions, snapshots can be older
than grants, and past versions and clones bypass a table's current definition. Each is a way to show another tenant's rows.

## Where policies are stored

| Option | Result |
|---|---|
| In the table's definition | `RESTORE TABLE` and `AS OF` would bring back old policies, or none. Roles in definitions would need their own `DROP ROLE` check |
| **In the table's access list** | The rules for grants apply unchanged: roles by id, compare-and-swap, and the current list for every version |

A statement is checked against the newest grants, but bound in its snapshot. A commit that enables row security and grants `SELECT` would so open the
whole table to an older snapshot. The checker therefore compares the row security of both catalogs, and answers 40001 if it differs.

## Plans

The binder puts `Filter` and `SecurityBarrier` above the scan, so neither executor, nor summaries or indexes, know about policies.

| Key of a cached plan | Result |
|---|---|
| The role | A statement keeps 8 to 128 plans, which thousands of tenant roles would evict |
| None: test memberships at run time | `member OR condition` uses no index |
| **The selected policies** | A plan records each selection, and is valid for a role that gets the same ones. Without row security the list is empty |

PostgreSQL applies the `SELECT` policies to a write only if it names a column of its target, which is known only after binding. The binder assumes that
it does, and binds again if not.

## Column privileges

The symbols that a plan uses cannot tell which columns its text names: an update copies all of them, and checks and policies read others. So the binder
records references, separately for the statement and for each stored text.

## What failed

- The test of a MERGE's old row was a filter above the join. The general executor moved it below the join, and so refused a statement because of a row that
  it did not touch. The test now has a barrier on both sides.
- The detail of errors 23502 and 23505 printed columns that the role may not read.
- Removing the values from every error under row security also hid the name of an unset `app.tenant`, which is the most common mistake. Only a policy
  that can fail on a row now causes that.

## Cost

CPU µs of the node for a prepared statement, without compiler threads, on a busy machine. The table has 2 million rows and 2,000 customers. The policy is
`customer = current_setting('app.c')::int`, and the control passes the customer as a parameter. Three alternating runs of 1 s.

| Statement | Policy | Filter written out |
|---|---|---|
| Lookup by key | 160, 123, 134 | 105, 125, 108 |
| Sum by status | 106, 142, 122 | 86, 106, 92 |
| Last 20 rows | 154, 135, 127 | 111, 126, 128 |
| Count with a condition that can fail | 100, 127, 124 | 107, 144, 128 |
| Update by key | 7,973; 6,235; 5,652 | 4,977; 3,306; 3,733 |
| Upsert | 4,748; 5,456; 3,716 | 2,454; 2,300; 2,119 |

A read costs up to about 30 µs more, or 1.0 to 1.3 times by the medians. The writes ran too few times to be compiled, and were not profiled.
