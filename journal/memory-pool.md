# One memory pool

## Problem

The limits of a node's heap added up to about 250% of it, and none shrank a cache. Nothing limited the metadata of an owner, or the
state of a node that took over as the last resort.

## Options

| Question | Chosen | Not built |
|---|---|---|
| Shares | Each use keeps its share, and the pool bounds the sum at 70% | Shares that add up to 70%, which would refuse a large message on an idle node |
| Cost of a charge | One atomic addition on the account, as before. The pool's counters change only at multiples of 256 KiB. States are charged every 100 ms | A counter that all commits share |
| Revocation | One factor for all caches, set on another thread | Eviction by the charging thread, which may hold a cache's lock |
| Masks of clones | Pages interned by content, and counted once for each database | Evicting masks: applying a commit needs them, and does no I/O |
| Inherited rows | Spilled to unnamed mapped files, and held weakly when read back | Flushing first, which fails exactly when tails are large |

## Measurements

Heaps of 1 GiB, one run each, on a busy machine. No node exited. The cost of a charge was not measured.

| Load | Result |
|---|---|
| Clones of 20 million rows, every 13th deleted | 273 clones: 9 MiB of metadata, and 70 MiB live. The owner used to exit at about 170 |
| 66 sessions with large settings, messages, transactions, cursors, bulk writes and queries | Refusals with 53000; at most 816 MiB live |
| 1,000 tables of 300 columns, 100 databases, and queries of `information_schema.columns` | Up to 685 MiB untracked. Most of it was hash maps, probably the rows of `SchemaRows` |
| 30 COPYs into 1 of 600 columns, beside wide results and updates | Up to 657 MiB untracked, in `long` arrays, [since charged](bugs/memory-and-overload/many-columns-exhaust-heap.md). Six writes got 57P03 |

## Wrong guesses

The table is from a build with all of these.

- **The old generation after a major collection is the live size.** Under ZGC it also has what was promoted meanwhile. With an
  allowance of 8%, a node of 384 MiB refused ordinary statements. The allowance is now 20% plus 64 MiB, and two collections must agree.
- **A sixteenth of each share keeps small requests running.** A third of the small writes of the mixed load were refused. They now keep half.
- **The factor can follow from the caches' shares.** Once those added up to 70%, the column cache shrank in a nearly empty pool. It now follows from their sizes.
