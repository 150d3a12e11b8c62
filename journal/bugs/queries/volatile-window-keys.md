# Calls over one random window saw different orders

**Found by** a model-run tester of SQL.

**Symptoms.** With `WINDOW w AS (ORDER BY random())`, two `first_value` calls returned columns of different rows, and `ntile` contradicted `row_number`. Conversely, two calls of
`array_agg(gen_random_uuid())` returned the same values.

**Cause.** The binder evaluated a volatile key once for each call, and merged equal calls whatever their volatility.

**Fix.** The windows of a `SELECT` share equal keys. Equal volatile calls stay separate, except that `ORDER BY` and `DISTINCT ON` refer to those of the select list. Other
queries get the same plans. A model-run tester of the fix found that it had separated volatile aggregates in window keys, and that
`ORDER BY` could match the wrong copy. Keys now share the first call, and match an output with any copy.

**Test.** `edge_values.sql` of `DifferentialTest`.
