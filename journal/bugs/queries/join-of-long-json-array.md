# A join of a long JSON array's elements runs out of memory

**Found by** a model-run developer, while testing the order of `RETURNING`.

**Symptom.** `FROM lists, json_array_elements_text(list) item JOIN codes ON code = item::int` gets 53200 for one array of 30,000 elements. With `CROSS JOIN` in place of the comma, it succeeds.

**Cause.** After the comma, the whole join was the lateral item, and DuckDB carries the correlated array with each element through such a join.

**Fix.** `FromBinder.appendItem` makes only the input that reads the earlier items lateral, which gives the plan of `CROSS JOIN`. If that is the right input of an inner join and the left one reads a table, it exchanges them.
The right input of an outer join, and either input of a `RIGHT JOIN` or `FULL JOIN`, still make the whole join lateral.

**Test.** `LongJsonArrayJoinTest`.
