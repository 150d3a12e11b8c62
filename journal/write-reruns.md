# One write plan and one loop for reruns: not built

## Problem

A write can run again without the client's knowledge: after a conflict, a stale snapshot, a failure in a shared commit, a lack of memory, a data error in a distributed part, or a batch that must run singly.
`WriteStatement` has 17 mutable fields for that. Three open bugs concern a write that has caught up: [`lastval`](bugs/transactions/catch-up-changes-lastval.md),
[the order of `RETURNING`](bugs/transactions/returning-order.md) and [the order of sequence values](bugs/transactions/catch-up-reorders-serial-values.md).

The proposal was to choose a sealed plan once, let each run return an immutable attempt with its workspace, outcome and sequence values, and decide on reruns in one loop.
By an estimate from reading, it would rewrite 2,700 lines and delete about 500.

## Decision

It was not built or prototyped, because it would fix none of the three bugs. All of them arise when a write does *not* run again: `KeyRecomputation` keeps the first run and replaces some keys.

| Bug | What is missing | Would an immutable attempt have it? |
|---|---|---|
| `lastval` is a discarded value | Which row holds the value of which call | No. The executors return rows, not calls |
| `RETURNING` has the first run's order | The sort key of each kept row | No. The plan must output it |
| Sequence values miss the order | A free value between two that were taken | No. Only a complete run has one |

A complete run is right in all three, whichever path causes it. `CurrentValues` keeps each statement's values apart, and `WriteStatement.runPlan` discards those of the previous run. The choice is therefore between
a complete run and a recomputation, which `LoggedWrite.repeatChanges` makes in one place. Two earlier attempts chose the complete run for large writes, and made them fail beside ingest or change ids that a block had read.

Projections add nothing to these paths, since their delta is derived from the staged write. The rewrite would touch every kind of write for no change of behavior.

## What was done instead

The complete run for writes of up to 10,000 rows, which costs at most one slow run, now also covers a `MERGE` whose insert becomes an update, and a changed sort key of `RETURNING`.

## What remains

The three bugs for larger writes. `RETURNING` can be exact if `SourceOrder` outputs the sort keys beside the numbers, and `ReturnedRows` sorts by them.
The restructuring would still make the code easier to read. Do it when a further kind of rerun is added.
