# A join of a long JSON array's elements runs out of memory

**Found by** a model-run developer, while testing the order of `RETURNING`.

**Symptom.** `FROM lists, json_array_elements_text(list) item JOIN codes ON code = item::int` gets 53200 for one array of 30,000 elements. With `CROSS JOIN` in place of the comma, it succeeds.

**Cause.** Not confirmed. After the comma, the whole join is the lateral item, so each element probably carries the array as a correlated value.

**Fix.** None was tried.

**Test.** `LongJsonArrayJoinTest` is expected to fail.
