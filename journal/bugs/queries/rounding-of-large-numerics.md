# Rounding a numeric of over 38 digits failed

**Found by** a model-run review of the documents.

**Symptom.** `round`, `trunc`, `ceil` and `floor` of a plain `numeric` raised 22003 if the result had over 38 digits, although the type holds 1,000.

**Cause.** A constant scale gave the result a static scale, and so DuckDB's 38 digits, whatever the argument's type.

**Fix.** The result has a varying scale if the argument has. Stored data is unaffected: index keys encode a number without its type, and views and `CREATE TABLE AS` never stored an inferred precision.

**Cost.** Arithmetic on such a result, as in `round(a / b, 2) * c`, runs in Java.

**Test.** The differential script `large_numerics.sql`.
