# A write by listed keys matched text with trailing spaces

Found by a model-run tester of clients. With a primary key of type `char(4)`, `DELETE ... WHERE code = 'a '::text OR code = 'b'::text` removed the row `a`, which the same `SELECT` did not find.

**Cause.** `KeyLists` cast the listed values to the key's type, which removed their spaces.

**Fix.** They stay text, as for `varchar`. It has no cost.

**Test.** `edge_values.sql`, which `DifferentialTest` compares with PostgreSQL.
