# Three kinds of RANGE offset gave wrong frames

Found by a model-run tester of clients, who compared window queries with PostgreSQL.

| Offset | Cause | Fix |
|---|---|---|
| `0.015` over `sum(amount)` | DuckDB rounds the offset if its sum with the key would need over 38 digits | The binder makes such a key an unconstrained numeric. A key with over 18 integer digits then gets 22003 |
| `'1 month'` over timestamps | March 30 at 23:00 and March 31 at 06:00 both go back to February's last day, in the opposite order. PostgreSQL's bounds never move back, and DuckDB's do | The running limit that time zones already used. It costs a second window function in such queries |
| `'1 day'` over times | PostgreSQL ignores the months and days | So does the binder. A negative constant is 22013 |

A model-run tester of the fixes found that the running limit gave 0A000 for an infinite timestamp. Such a row now keeps the written offset.

**Test.** `edge_values.sql`, which `DifferentialTest` compares with PostgreSQL.
