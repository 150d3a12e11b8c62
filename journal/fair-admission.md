# Admitting large queries by deadline and role

## Problem

The general executor granted permits in order of arrival. Under overload, each query started just before its timeout and was cancelled while it ran. Two runaway joins of one role held every permit.

## Design

| Option | Verdict |
|---|---|
| Serve the newest waiter first | On paper only. It needs no estimate, but starves the start of a burst that could have finished |
| Estimate each query from its plan | There is no cost model yet |
| **The lower median of the role's last nine service times** | Chosen. A mean would let one runaway refuse the role's cheap queries |

DuckDB cannot suspend a query, so a fair order is not enough against runaways. An excluded role therefore exceeds the limit, which is allowed only while another role holds several permits.

The median alone refused work on an idle node: 5 s after five timeouts of 8 s, five of a role's eight queries of 0.2 s got 53000 on arrival. That refusal now also needs
present evidence: a query of the role that ended in the last second, or the wait of its first queued one.

## Measurements

One node and its storage on 4 cores. Aggregates of 24 million rows whose constants never repeat arrived for 20 s at 20 times the capacity of about 2 a second, with a timeout of 4 s. Three alternating runs.

| | Before | After |
|---|---|---|
| Completed, as a share of the capacity until the last answer | 23, 30 and 29% | 82, 82 and 81% |
| Timeouts | 411, 352, 409 | 0, 0, 1 |
| Another role's query of about 1 s, beside 2 runaway joins | Timeout after 8 s | 3.8, 3.3, 5.5 s |
| Beside 8 | Timeout after 8 s | 4.2, 4.6, 5.3 s |

## What remains

- A query without a timeout has no deadline, and the older limits apply.
- The queue for bulk permits, which admits a distributed write, knows neither roles nor deadlines.
- Nothing bounds the sum of a group's distributed queries but each coordinator's permits. Groups of more than two nodes were not measured.
- The runaways keep two thirds of the worker's threads. Bulk writes and the local executor do not know roles.

## Distributed statements

Each task was admitted by itself, without a deadline, and a node ran the stages of 8 queries at once. Under overload, those all timed out together.

`GroupAdmission` now queues a query by role and deadline before its first task, and a write counts as admitted with its bulk permit. Tasks carry the statement's age and remaining time.

| Order of an admitted statement's tasks | Verdict |
|---|---|
| Before all other requests, like the further batches of a result | On paper only. That order ignores roles, and a stream of tasks would starve single-node queries |
| In order of arrival | On paper only. Each stage would wait behind the whole backlog again |
| **In the role's turn, by the time of the statement's admission** | Chosen |

A node has as many permits as task slots, 2 to 8, so on a small node a role's third long query now waits, as it does without peers. The permit is released before the last stage, which may run another query.

A group of two nodes shared 4 cores with its storage, on a busy machine. Aggregates of 12 million rows with one exchange arrived for 20 s at 10 times the capacity, with a timeout of about 4 s.
The capacity is the mean of 4 closed-loop clients for 8 s before and after. Both builds ran the heavy worker at normal priority, because other processes used those cores. Two alternating runs each:

| | Before | After |
|---|---|---|
| Capacity, queries/s | 2.5, 2.3 | 2.5, 1.8 |
| Completed queries | 9, 5 | 47, 51 |
| As a share of the capacity until the last answer | 15%, 9% | 87%, 125% |
| Timeouts | 97, 166 | 3, 0 |
| Median time of a refusal | 0.9 s | 0.9 s |

The 125% shows the noise of the capacity; against 2.5 a second it is 89%. Most refusals come after a wait, not on arrival. Writes were not measured.

## Limits of a role

They are session defaults, so `pg_dumpall`, `\drds` and the precedence of scopes needed no code. A session reads them from the access policy and never from its own
settings, so no form of `SET`, `RESET` or a function's clause has to be guarded to keep them.

| Limit | Options | Chosen |
|---|---|---|
| Connections | A count over the cluster needs a request to every node at each login, so a slow group would delay another's logins | On each node |
| Large queries | A count of open results deadlocks a statement that reads two | A queue for each role before the heavy worker's, whose permits cover only the computation |
| Spill | DuckDB's files hold the blocks of all queries of a worker. A worker for each role would be exact, and costs a process and a share of the memory | The sum of the limits of the running roles. It is exact for one role, and lax beside an unlimited one |
