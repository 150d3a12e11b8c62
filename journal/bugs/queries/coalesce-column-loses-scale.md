# Type modifiers of expressions differed from PostgreSQL's

**Found by** a comparison with PostgreSQL. `CREATE TABLE AS SELECT coalesce(amount, NULL)` of a `numeric(10,2)` made a `numeric` column, so later inserts were not rounded.
A matrix of about 160 expression forms, each observed in a result, a new table and a new view, then showed three causes.

| Cause | Fix |
|---|---|
| PostgreSQL types a result and a new table after constant folding, but a view and a set operation before it | `DeclaredTypes` skips the branches that `ConstantChecker` excludes, except in those two |
| A result reported the modifiers that the binder infers for its own arithmetic, as for `sum(amount)` | `ResultColumn` carries the declared modifiers beside the inferred type |
| Modifiers were lost in recursive queries, `current_timestamp(p)` and casts to the inferred type | Each has a rule, and such a cast stays in the plan |

**Wrong guess.** We first folded below `UNION ALL` too.

**Remaining differences.** A new column computed from `char(n)` values keeps the length, because values are stored without padding. `CREATE TABLE AS` of `a EXCEPT b` has no modifiers
if those of the inputs differ, whereas PostgreSQL's plan passes on the left ones. Parameters and the constant columns of subqueries are not folded.

**Test.** `DifferentialTest.typesOfExpressionsMatchPostgres`.
