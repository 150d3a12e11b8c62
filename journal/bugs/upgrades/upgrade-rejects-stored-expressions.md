# Stricter expression rules broke stored definitions

**Found by** the developers, who listed it in the changelog. A comparison of about 100 definitions before and after an upgrade from each release gave the cases.

**Symptoms.** A view failed, or a check or default refused every write, if it had a failing constant in an untaken branch (written by 72a5b8e), `greatest`, `least`, `array_sort`,
`min` or `max` on jsonb, or an ungrouped column as a percentile's fraction. A model-run tester of the operator's tools added views of 72a5b8e that return a cast to `bpchar`.

**Cause.** Definitions are stored as text, and each new rule applied to that text too.

**Fix.** `ConstantChecker` leaves the constants in the branches of stored definitions to the rows that evaluate them. One outside any branch of a view without a filter fails for every row, and stays an error on an empty table. `greatest`, `least` and `array_sort` use PostgreSQL's order of jsonb, as do `min`
and `max` in a stored view. Restoring the order by text would have restored wrong answers. A stored view may have an ungrouped fraction, and may compare json as text.
Its cast to `bpchar` drops trailing spaces, as the manual of 72a5b8e said.

**Three forms that were refused as inexact** now give PostgreSQL's answer, in any query. Running 72a5b8e showed what it had really accepted:

| Form | In 72a5b8e | Now |
|---|---|---|
| A `regclass[]` result | A cast gave `oid[]`. `ARRAY['t'::regclass]`, which we had assumed to work, was refused | Names |
| A non-ASCII `"char"` | The first character | The first byte, held as a private-use character so that it sorts as unsigned and differs from stored characters |
| A `RANGE` offset on numerics with over 20 fractional digits | Quotients had at most 20 | `RankedFrames` ranks keys and frame limits together, and the frame is a range of ranks |

Ranking every such window took 4 s instead of 0.44 s for a million rows on a loaded machine, so the input is materialized and ranked only if a row has that many digits.
The old meanings could not be kept for stored text alone, because new views would get them too.

**Limits.** A stored view still fails on input that PostgreSQL rejects too.

**Cost.** Nothing tells which release wrote a definition, so a new one with such a branch also returns rows where PostgreSQL raises the error. So does a statement that repeats a
failing constant of a definition that it uses. A check that compares jsonb may decide otherwise than before. A stored `min` or `max` of jsonb arrays holds its group's values in memory.

**Tests.** `ReleasedDataTest`; `quotients.sql`, `conversions.sql`, `exactness.sql` and `expression_forms.sql` of `DifferentialTest`.
