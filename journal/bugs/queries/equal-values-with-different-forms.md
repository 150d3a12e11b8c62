# Equal values with different forms changed a join and a maximum

Leads of a model-run tester of clients, which a model then reproduced against PostgreSQL on a running cluster.

- `a JOIN b ON a.f = b.f WHERE a.f::text = '0'` lost the rows in which `b.f` was -0. DuckDB copies a condition to every column that equals its own. Comparisons of two floats or
  two intervals now hide their operands from that rule. Such a join no longer passes a filter to its other input.
- `max` and `min` of `numeric[]` ranked `{1.00,2}` above `{1,3}`, because DuckDB compared the first elements' display scales. They now compare keys without the scale. For `jsonb[]` they are 0A000.

**Test.** `edge_values.sql`, which `DifferentialTest` compares with PostgreSQL.
