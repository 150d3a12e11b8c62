# `DELETE ... WHERE t <> NULL` deleted rows, and three documented forms were missing

**Found by** a model-run tester of ad-hoc queries.

**Symptom.** On a table of one column, `t <> NULL` was true. With more columns it was 42601. `regexp_instr` with over two arguments, `regexp_substr` with six, `gcd` of numerics and `'10.1.2'::cidr` failed,
although the manual promises PostgreSQL's signatures.

**Cause.** `WholeRows.compareRecords` bound any scalar as a row of one field.

**Fix.** NULL is an absent row, and another scalar is 42883. The missing forms are defined, with `lcm` of numerics.

**Cost.** None.

**Test.** The last sections of `expression_forms.sql`, `regex.sql` and `networks_and_ranges.sql` in `DifferentialTest`.
